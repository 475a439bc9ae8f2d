# A stored time pattern went on being misread, as exact (K-1)

Reasoned from the code, and then shown by an independent test, the outside case `suspected/stored_pattern_stays_misread`.

**How it showed.** A job of format 5 had `yyyy-MM-dd HH:MM`, which a new file is refused for. After the upgrade, sales worth 420 were exactly 7, in new totals and in bills of old and new windows.

**Cause.** A stored job skips that check. The pattern counted only as a mistake of earlier releases, which ends with the upgrade.

**Fix.** The check's finding is a misreading that lasts as long as the file (`Misreading.FAULTY_PATTERN`). New results are flagged `misread`, and nodes name the query.
Any misreading that a file has kept now makes its windows unverified in every format. So their bills are refused, also for windows that 0.3.0 published as exact.

**Cost.** Such a query has no bounds until its file is mended and applied.

**Tests.** `StoredFormatsTest.aPatternThatMakesNoTimeStaysMisreadAfterTheUpgrade`.
