# An outage of the identity provider ended every node (OTHERS-6)

Found by an independent test, with tokens of 30 s and a provider that answered 503.

**How it showed.** A running node exited after 54 s with `invalid_token`. One that started in the outage exited at once. So every node went, and none could come back.

**Cause.** Kafka's login throws from a client's constructor if it gets no token. Later it goes on sending the expired token, and every client takes the broker's refusal as final.

| Option | Why, or why not |
|---|---|
| Retry where Weir meets either exception | Clients are made and used in dozens of places. A transactional producer never recovers from that refusal |
| Report the refusal to the client as a lost connection, in `PatientSelector` | A client's own thread can fail to sign in before that selector is put under it |
| Let a client be made with no token, and send none that has expired | Chosen. The outage then looks like one of the brokers, which nodes, gateways and exports already wait out |

**Fix.** `PatientLogin` is Kafka's login, but goes on asking for its first token in the background. `TokenGate` fails a connection, in the one way that Kafka retries, while there is no usable token.
`TokenSupply` says which failures are final. Before the first token, those are all but a failure to connect, a timeout and a status that Kafka retries. After it, only 400, 401 and 403 are, and only once the token has expired.
Requests to the provider now time out after 10 s. They had no limit, so one that hung was the last. A command gives up as it does on silent brokers, and names the provider.

**Cost.** A token is not used for new connections in the last twentieth of its life, which is held between 1.5 and 30 s. After an outage, Kafka's login can take 10 s to ask again.
The retry rests on a cause that Kafka meant for Kerberos, which the first test below pins.

**A chance failure of its test.** With tokens of 6 s, the margin was 0.3 s, and a node exited in an outage with "Unexpected handshake request". The inferred cause: a connection signs in again near the end of what its token has left,
so with the same token it did so twice within a second, which brokers refuse. The margin is now at least 1.5 s.

**Not covered.** A broker that refuses a good token, because it cannot fetch the provider's keys, still ends a node. So does a Kerberos server that is down at a start. A gateway's own provider was already waited for.

**Tests.** `SaslMechanismsIT.aNodeWaitsOutAFailingProvider…`, `ProviderOutageTest` and `TokenSupplyTest`.
