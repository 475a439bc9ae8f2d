# How soon is a job on time again after a slowdown?

All runs are on nine cores of one machine, with three stock brokers and a network namespace for each process. A slowdown leaves the brokers' links 0.4 of their need for 15 s. Each row is one run.

| Outside case | At `62c35477` | With slow requests kept |
|---|---|---|
| `collapse/resent_plans` | No window for 100 s, in three runs of five | Two windows late, by 5.5 and 7.3 s. The first that ended after the fault came in 0.7 s |
| `collapse/resent_partials` | A minute late or never, in three of three | Two windows late, by 24 and 17 s. The first after the fault came in 2.4 s. No partial was in the log twice |
