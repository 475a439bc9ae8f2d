# What the check of promises has found

[The check](../lab/promises/README.md) is repeated after each set of fixes. At `b3d01f95`, `check all --seed 11` broke 21 of the 50 promises that it judges.
