# An export by step kept a removed job's figures as exact (CLIENT-5)

Found by an independent test, the outside case `budgets/step_export_keeps_old_job`.

**How it showed.** A job with a wrong sum was removed, and begun again from the same start. 10 of 24 complete rows stayed wrong for good, such as exactly 14,000 for 140.

**Cause.** A step is written again only if the counts that it rests on change. Those were the same, and a step's seal named no job.

**Fix.** The seal names the job, and an export refuses a topic with another job's seal. A step whose seal is from an earlier release is added up once more, and written again if it differs.

**Not chosen.** Writing the new job's steps over the old ones. Steps from before the new job's start would have to be either withdrawn, which deletes a warehouse's history, or left beside figures of another meaning. That is the user's choice.

**Cost.** The first export after the upgrade adds up all its history again.

**Test.** `ExportIT.anExportByStepRefusesTheTopicOfAnotherJob`
