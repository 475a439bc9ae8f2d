# Values with two readings were called exact (K-15, K-9)

Found by readings of the code, and first listed as limits. No real registry was run.

| Value | Can Weir see it? | Now |
|---|---|---|
| An id that two contexts share, under a subject that is not `TOPIC-value` | Yes, if the registry lists its contexts | Its events are left unread, and the log says what to add to the address. An id of which the job has a copy keeps its context, so a new context stops no running job |
| An older client's nested Protobuf message | Yes. It has the schema, and both readings | An event that is well formed both ways, with no unknown field in the old way, is unreadable. Only a schema with over eight types in such a place pays for the second parse |
| JSON in Base64 on an optional field's path | Yes, by its first characters | Invalid, like JSON in plain text |
| An encrypted field in JSON | No | A limit |
| A custom placeholder of Debezium's | No | A limit |
| A member called `b.c` under `path: a.b.c` | Yes, but it is no misreading | Unchanged |
| `EST` written in summer for New York's time | No | Unchanged |

**Why the last four stay.**

- A JSON job names no registry, so all that it sees of encryption is a registry's framing and text in Base64. Healthy jobs have both: framing is what a JSON Schema serializer writes, and ids are often Base64. To name a registry would be a new setting.
- A placeholder of the operator's choice is any text, and the record does not say that the connector was given it. It too would need a setting.
- A path's dots mean nesting, and a quoted name reads the other member. An event may have both, with different values, as OpenTelemetry's do. `weir check --bootstrap` gives the share that is absent.
- `EST` in July is right for Panama and Jamaica, as `MST` is for Arizona. The same text from New York is the producer's mistake, and leaves no other sign.

**Not chosen.** Refusing every event of a schema that could be read both ways. That would make all of a standard client's events invalid for a type that it never sends.

**Cost.** A new id takes one more request, and two for each context if there are several.

**Tests.** `RegistryFeaturesTest.anIdOfTwoContexts…` and `anEventThatIsWellFormed…`, and `OtherProducersTest.aPathThatMeetsJsonInTextIsInvalid`.
