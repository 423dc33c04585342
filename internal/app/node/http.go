package node

import (
	"context"
	"io"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"github.com/terntables/tern/internal/app/console"
	"github.com/terntables/tern/internal/app/httpapi"
	"github.com/terntables/tern/internal/app/node/pages"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/bigtable/admission"
	"github.com/terntables/tern/internal/gateway/intake"
	"github.com/terntables/tern/internal/meta/etcd/embedded"
	"github.com/terntables/tern/internal/observe/metrics"
)

// serveHTTP starts at once, so that a node that is stuck can be looked at. Each
// role adds its own pages to the site later.
func (n *node) serveHTTP(ctx context.Context) error {
	listener, err := n.listen(ctx, "http", n.HTTP)
	if err != nil {
		return err
	}
	n.HTTP, n.site = listener.Addr().String(), &pages.Site{Host: hostOf(n.addr), Aliases: n.HTTPNames, Certs: n.certs, Keyring: &n.keyring, Log: n.Log}
	n.metrics.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)
	health := prometheus.NewRegistry()
	for _, registry := range []*prometheus.Registry{n.metrics, health} {
		metrics.AtScrape(registry, func(report metrics.Report) {
			report("tern_healthy", "1 if /healthz says ok, or else 0.", metrics.Flag(n.isHealthy()))
		})
	}
	n.site.HealthMetrics = promhttp.HandlerFor(health, promhttp.HandlerOpts{})
	n.site.Handle(pages.Metrics, promhttp.HandlerFor(prometheus.GathererFunc(n.gather), promhttp.HandlerOpts{}))
	n.site.HandleFunc(pages.Health, n.healthz)
	n.site.HandleFunc("GET /pages", n.site.List)
	if n.Pprof {
		n.site.HandleFunc(pages.Profiles, pprof.Index)
		n.site.HandleFunc(pages.Profiles+"profile", pprof.Profile)
		n.site.HandleFunc(pages.Profiles+"symbol", pprof.Symbol)
		n.site.HandleFunc(pages.Profiles+"trace", pprof.Trace)
	}
	n.background(func(ctx context.Context) { n.site.Serve(ctx, listener) })
	return nil
}

// mountConsole has it act with its visitor's token, as a gateway does. Nobody fences a master
// that has lost etcd, so its own copy of the tokens may be of any age.
func (n *node) mountConsole() {
	own := client.New(n.newPool(), []string{n.addr}) // A client sets its pool's timeline, and only the follower may set the node's.
	d := &deputies{node: n}
	n.site.Vouch.Store(new(d.askLeader))
	n.atClose(func() { d.dismiss(func(string) bool { return true }) })
	console.Mount(n.site, own, func(r *http.Request) (*client.Client, error) {
		if n.certs == nil || pages.Token(r) == "" { // The site has let it in by its certificate.
			return own, nil
		}
		return d.clientFor(r.Context(), pages.Token(r))
	})
}

// mountAPI has the HTTP API act through the clients of a server's gateway, until ctx ends.
func (n *node) mountAPI(ctx context.Context, clientFor admission.ClientFor, clock httpapi.Clock, peers *httpapi.Peers, in *intake.Intake) {
	join := httpapi.Mount(ctx, n.site, func(r *http.Request) (*client.Client, error) {
		if ctx.Err() != nil {
			return nil, errs.New(errs.Unreachable, "this server is stopping: ask another")
		}
		return clientFor(r.Context(), pages.Token(r))
	}, clock, in, metrics.NewCalls(n.metrics, "tern_http_call"))
	join(peers)
	n.hasAPI.Store(true)
}

// notInAPI stands for the HTTP API until that is mounted, and afterwards for what it lacks.
func (n *node) notInAPI(w http.ResponseWriter, _ *http.Request) {
	if !n.hasAPI.Load() {
		w.Header().Set("Retry-After", "1")
		http.Error(w, "not serving: this server is starting, or waits for other nodes", http.StatusServiceUnavailable)
		return
	}
	http.Error(w, "the API has no such path or method: see /v1/openapi.yaml", http.StatusNotFound)
}

func (n *node) gather() ([]*dto.MetricFamily, error) {
	n.scheduler.Load().NoteLongWork() // Of 600 servers one is being scraped much of the time, and every wide batch waits for that one.
	if n.embedsEtcd.Load() {
		return prometheus.Gatherers{n.metrics, prometheus.GathererFunc(embedded.Metrics)}.Gather()
	}
	return n.metrics.Gather()
}

// isHealthy reports whether the node serves: it has joined, is not stopping, follows the cluster's timeline, and its folder is not in doubt.
func (n *node) isHealthy() bool {
	follower, refusal := n.follower.Load(), n.refusal.Load()
	return n.healthy.Load() && (follower == nil || !follower.Barred()) && (refusal == nil || (*refusal)() == nil)
}

func (n *node) healthz(w http.ResponseWriter, _ *http.Request) {
	if !n.isHealthy() {
		http.Error(w, "not serving: it is starting or stopping, or waits for other nodes", http.StatusServiceUnavailable)
		return
	}
	_, _ = io.WriteString(w, "ok\n")
}
