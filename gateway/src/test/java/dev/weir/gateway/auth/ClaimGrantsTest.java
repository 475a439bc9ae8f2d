package dev.weir.gateway.auth;

import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jwt.JWTClaimsSet;
import java.text.ParseException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClaimGrantsTest {

  private static AccessRights access(String rolesClaim, String claims) throws ParseException {
    String json = "{'exp':9," + claims + "}";
    return new ClaimGrants(Optional.ofNullable(rolesClaim))
        .in(JWTClaimsSet.parse(json.replace('\'', '"')));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "groups | 'groups':['staff','weir:campaign_id:a:1']",
        "groups | 'groups':['/weir:campaign_id:a:1']",
        "groups | 'groups':'weir:campaign_id:a:1'",
        "realm_access.roles | 'realm_access':{'roles':['weir:campaign_id:a:1']}",
        "https://a.example/r | 'https://a.example/r':['weir:campaign_id:a:1']",
        "groups | 'groups':['weir:all'],'weir_groups':{'campaign_id':['a:1']}"
      })
  void readsTheListsThatProvidersIssue(String claim, String claims) throws ParseException {
    assertThat(access(claim, claims))
        .isEqualTo(new AccessRights(true, Map.of("campaign_id", Set.of("a:1")), false, 9000));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'groups':[]",
        "'groups':[null,7,'weir','weir:','weir:campaign_id','xweir:all','weir:allx']",
        "'groups':['/team/weir:all','/team/weir:operate','/team/weir:campaign_id:a']",
        "'roles':['weir:all','weir:operate']",
        "'scope':'weir:all weir:campaign_id:a weir:operates'"
      })
  void nothingElseGrantsAnything(String claims) throws ParseException {
    assertThat(access("groups", claims)).isEqualTo(new AccessRights(false, Map.of(), false, 9000));
  }

  @Test
  void groupsGrantNothingUnlessTheirClaimWasNamed() throws ParseException {
    String claims = "'groups':['weir:all','weir:campaign_id:a']";

    assertThat(access(null, claims).reader()).isFalse();
    assertThat(access("groups", claims)).isEqualTo(new AccessRights(true, Map.of(), false, 9000));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'scope':'openid weir:operate'",
        "'scope':['weir:operate']",
        "'scp':['weir:operate']",
        "'groups':['weir:operate']"
      })
  void anOperatorIsNamedByAScopeOrAGroupAndReadsNoResults(String claims) throws ParseException {
    assertThat(access("groups", claims)).isEqualTo(new AccessRights(false, Map.of(), true, 9000));
  }
}
