# Shorter windows began with rows that longer ones had settled (TABLES-16)

Found by an independent trial of tables and sources.

**How it showed.** After windows went from 30 s to 2 s, the second window after a change had the old row.

**Cause.** Rows are settled up to 20 s ahead, and a change gave 8 s of notice.

**Fix.** A change that shortens that lead gives it as further notice.

**Cost.** Such a change begins up to 20 s later, and then at the next common boundary.

**Tests.** `SettlingScheduleTest`.
