/**
 * The HTTP API, its event streams and the dashboard's files. Every request arrives at the {@link
 * dev.weir.gateway.http.Router}, and {@link dev.weir.gateway.http.ApiRoutes} lists the paths.
 */
package dev.weir.gateway.http;
