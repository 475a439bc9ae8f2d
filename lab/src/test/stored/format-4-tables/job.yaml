topic: events
shards: 1
fields:
  campaign_id: {type: text}
  cost_micros: {type: integer, min: 0, max: 1000000}
tables:
  owners:
    topic: owners
    columns: {id: {type: text, optional: true}, owner: {type: text}}
  drafts:
    topic: drafts
    columns: {id: {type: text, optional: true}, owner: {type: text}}
  spares:
    topic: spares
    columns: {id: {type: text, optional: true}, owner: {type: text}}
queries:
  misjoined:
    deadline: 4s
    sql: >
      SELECT owner, SUM(cost_micros) AS spend FROM events JOIN drafts ON campaign_id = drafts.id
      GROUP BY TUMBLE(INTERVAL '5' SECOND), owner
  sound:
    deadline: 4s
    sql: >
      SELECT owner, SUM(cost_micros) AS spend FROM events JOIN owners ON campaign_id = owners.id
      GROUP BY TUMBLE(INTERVAL '5' SECOND), owner
  unharmed:
    deadline: 4s
    sql: >
      SELECT owner, SUM(cost_micros) AS spend FROM events JOIN spares ON campaign_id = spares.id
      GROUP BY TUMBLE(INTERVAL '5' SECOND), owner
