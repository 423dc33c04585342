package sim

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/terntables/tern/internal/app/httpapi"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/intake"
	"github.com/terntables/tern/internal/observe/metrics"
	"github.com/terntables/tern/internal/rpc"
)

type trueClock struct{}

func (trueClock) Now() (time.Time, error)        { return time.Now(), nil }
func (trueClock) Cutoff(age time.Duration) int64 { return time.Now().Add(-age).UnixMicro() }

// serveHTTP starts the HTTP API on so many hosts. The result writes notes over round trips of 50 ms, and gives each connection to the next host.
func (st *stage) serveHTTP(hosts int, keepAlive bool) (post func(body io.Reader) (status int, text string)) {
	var peerAddrs []string
	for i := range hosts {
		process, mux := st.NewHost(fmt.Sprint("web-", i)).Start(), http.NewServeMux()
		pool := rpc.NewPool(process)
		deputy := client.New(pool, []string{st.master.Name})
		timed := metrics.NewCalls(prometheus.NewRegistry(), "http")
		peers, calls := &httpapi.Peers{Addr: fmt.Sprint("peer-", i), Pool: pool}, new(rpc.Server)
		peerAddrs = append(peerAddrs, peers.Addr)
		peers.Serve(calls, func() []string { return peerAddrs })
		port, err := st.NewHost(peers.Addr).Start().Listen("") // A host has only one.
		st.must(err)
		go calls.Serve(st.ctx, port)
		httpapi.Mount(st.ctx, mux, func(*http.Request) (*client.Client, error) { return deputy, nil }, trueClock{}, intake.New(nil), timed)(peers)
		listener, err := process.Listen("")
		st.must(err)
		server := &http.Server{Handler: mux, ReadHeaderTimeout: serviceLimit}
		go func() { _ = server.Serve(listener) }()
		st.t.Cleanup(func() { _ = server.Close(); pool.Close() })
	}
	caller := st.NewHost("caller")
	caller.DelaySending(50 * time.Millisecond)
	network := caller.Start()
	var dials atomic.Int64
	web := &http.Client{Transport: &http.Transport{
		DisableKeepAlives: !keepAlive, MaxIdleConnsPerHost: 100,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return network.Dial(ctx, fmt.Sprint("web-", int(dials.Add(1))%hosts))
		},
	}}
	st.t.Cleanup(web.CloseIdleConnections)
	return func(body io.Reader) (int, string) {
		request, err := http.NewRequestWithContext(st.within(2*serviceLimit), http.MethodPost, "http://web/v1/tables/"+notes+"/rows", body)
		if err != nil {
			return 0, err.Error()
		}
		request.Header.Set("Content-Type", "application/jsonl")
		answer, err := web.Do(request)
		if err != nil {
			return 0, err.Error()
		}
		defer func() { _ = answer.Body.Close() }()
		text, err := io.ReadAll(answer.Body)
		if err != nil {
			return 0, err.Error()
		}
		return answer.StatusCode, string(text)
	}
}

func noteLine(row int, value string) string {
	return fmt.Sprintf(`{"key":"%d","cells":[{"family":"f","qualifier":"q","value":%q}]}`+"\n", row, value)
}

func TestBugAnHTTPWriteFailsThroughABalancer(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		status, text := st.serveHTTP(3, false)(strings.NewReader(noteLine(0, "value")))
		if status != http.StatusOK {
			st.t.Errorf("the write got %d %s", status, text)
		}
	})
}

// steadyBody yields 100 KB a second.
type steadyBody struct{ io.Reader }

func (b steadyBody) Read(p []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return b.Reader.Read(p[:min(len(p), 1000)])
}

func TestBugSteadyUploadsCutEachOtherOff(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		post := st.serveHTTP(1, true)
		var uploads sync.WaitGroup
		for i := range 4 {
			uploads.Go(func() {
				status, text := post(steadyBody{strings.NewReader(noteLine(i, strings.Repeat("v", 500_000)))})
				if status != http.StatusOK {
					st.t.Errorf("upload %d got %d %s", i, status, text)
				}
			})
		}
		uploads.Wait()
	})
}

func TestBugHTTPWritersOfTheSameRowsStall(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		post := st.serveHTTP(1, true)
		for row, n := range map[string]*node{"4": st.receiver, "7": st.cataloger} {
			st.must(st.admin.Split(st.within(serviceLimit), notes, []byte(row)))
			st.must(st.admin.Move(st.within(serviceLimit), notes, []byte(row), n.Name))
		}
		var writers sync.WaitGroup
		var stalls atomic.Int64
		for i := range uint64(12) {
			writers.Go(func() {
				r := rand.New(rand.NewPCG(st.seed, i))
				for range 10 {
					var body strings.Builder
					for _, row := range r.Perm(1000)[:100] {
						body.WriteString(noteLine(row, "value"))
					}
					began := time.Now()
					status, text := post(strings.NewReader(body.String()))
					if time.Since(began) > time.Second {
						stalls.Add(1)
					}
					if status != http.StatusOK {
						st.t.Errorf("a write got %d %s", status, text)
					}
				}
			})
		}
		if writers.Wait(); stalls.Load() > 0 {
			st.t.Errorf("%d of 120 writes took over a second", stalls.Load())
		}
	})
}
