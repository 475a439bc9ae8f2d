/**
 * Bearer tokens and OpenID Connect. A {@link dev.weir.gateway.auth.TokenVerifier} turns a token
 * into an {@link dev.weir.gateway.auth.AccessRights}.
 */
package dev.weir.gateway.auth;
