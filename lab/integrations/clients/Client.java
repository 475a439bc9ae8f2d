import java.util.List;
import org.openapitools.client.ApiClient;
import org.openapitools.client.ApiException;
import org.openapitools.client.api.DefaultApi;

/** Takes a gateway's address and a token, and prints each answer as the client understood it. */
public class Client {

  public static void main(String[] args) throws Exception {
    ApiClient client = new ApiClient();
    client.updateBaseUri(args[0]);
    client.setRequestInterceptor(request -> request.header("Authorization", "Bearer " + args[1]));
    DefaultApi api = new DefaultApi(client);
    List<String> one = List.of("campaign_id=c0042");

    Object[] answers = {
      api.job(),
      api.latest("pacing", null, null, null),
      api.history("pacing", null, one, null, null, "5m", null, null),
      api.totals("pacing", null, null, "campaign_id", null, null, "1h", null, 2L, null, null, null),
      api.cumulative("pacing", null, one, null, null, "1h", null, null),
      api.breakdown("pacing", "device", null, one, null, null, "1h", null, null, null, null, null),
      api.audit("pacing", null, null, null, "1h", null),
      api.cluster(null)
    };
    for (Object answer : answers) {
      System.out.println(client.getObjectMapper().writeValueAsString(answer));
    }
    var totals =
        api.totals("pacing", null, one, null, null, null, "1h", null, null, null, null, null);
    System.out.println(totals.getRows().get(0).getMeasures().get("spend").getHigh() == null);
    try {
      api.latest("absent", null, null, null);
    } catch (ApiException refusal) {
      System.out.println(refusal.getCode());
    }
  }
}
