# A page could not end with a long name, or with a value that begins with `page.` (OTHERS-8, OTHERS-11)

Found by an independent test, the outside cases `others/long_name_ends_page` and `others/after_a_value`.

**How it showed.** A page that ended with a name of 20,000 bytes was a 500. `after=page.view` was a 400.

**Cause.** The cursor held the whole name, and goes into a header. And all that began with `page.` was taken for a cursor.

**Fix.** A name over 1,024 bytes is replaced by its digest, and the next page finds the group by that. If the group has gone, as a budget's row may, the page gets 409.
A prefix of the name would not do, since long names such as URLs often differ only at their ends.
Text is a cursor only if it begins with what could be a cursor's three numbers. So a cursor that was cut short is still refused, and skips no rows.

**Tests.** `PagingTest.longNamesEndPagesThoughTheyDifferOnlyAtTheirEnds` and `aValueThatBeginsLikeACursorIsStillAValue`
