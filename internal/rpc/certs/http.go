package certs

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// Scheme returns how URLs begin under some settings, which are nil without TLS.
func Scheme(config *tls.Config) string {
	if config == nil {
		return "http"
	}
	return "https"
}

// Get asks a node for one page, over a connection of its own and past any proxy.
func Get(ctx context.Context, config *tls.Config, addr, path string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, Scheme(config)+"://"+addr+path, nil)
	if err != nil {
		return nil, err
	}
	return new(http.Transport{DisableKeepAlives: true, TLSClientConfig: config}).RoundTrip(request)
}

// Rebound reports whether a request came to loopback without TLS, under a name other than
// localhost, an IP address and the node's own. A web site that has pointed its name at loopback
// sends such requests, and its visitor's browser lets it read the answers.
func Rebound(r *http.Request, ownName string) bool {
	local, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	if r.TLS != nil || local == nil || !local.IP.IsLoopback() {
		return false
	}
	return Misnamed(r, ownName)
}

// Misnamed is Rebound for a request to any address.
func Misnamed(r *http.Request, ownNames ...string) bool {
	host := (&url.URL{Host: r.Host}).Hostname()
	isHost := func(name string) bool { return strings.EqualFold(host, name) }
	return r.TLS == nil && !isHost("localhost") && !slices.ContainsFunc(ownNames, isHost) && net.ParseIP(host) == nil
}
