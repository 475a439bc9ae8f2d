// Takes a gateway's address and a token, and prints each answer as the client understood it.
import * as weir from './index';

declare const process: { argv: string[] };

async function main(basePath: string, accessToken: string) {
  const api = new weir.DefaultApi(new weir.Configuration({ basePath, accessToken }));
  const query = 'pacing';
  const filter = ['campaign_id=c0042'];

  for (const answer of [
    weir.JobToJSON(await api.job()),
    weir.WindowToJSON(await api.latest({ query })),
    weir.HistoryToJSON(await api.history({ query, filter, last: '5m' })),
    weir.TotalsToJSON(await api.totals({ query, by: 'campaign_id', last: '1h', top: 2 })),
    weir.CumulativeToJSON(await api.cumulative({ query, filter, last: '1h' })),
    weir.TotalsToJSON(await api.breakdown({ query, by: 'device', filter, last: '1h' })),
    weir.AuditToJSON(await api.audit({ query, last: '1h' })),
    weir.ClusterToJSON(await api.cluster()),
  ]) {
    console.log(JSON.stringify(answer));
  }
  const totals = await api.totals({ query, filter, last: '1h' });
  console.log(totals.rows[0].measures.spend.high === null);
  await api.latest({ query: 'absent' }).catch((refusal: weir.ResponseError) => console.log(refusal.response.status));
}

main(process.argv[2], process.argv[3]);
