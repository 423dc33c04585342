package scale

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/rpc"
)

// deserted is a store whose scans are refused until they give up.
type deserted struct {
	load.Store
	client *client.Client
}

func (d deserted) Scan(ctx context.Context, _, _ []byte, _ *fleet.Check) (int, error) {
	return 0, d.client.Reach(ctx)
}

func TestTheWitnessTellsWhatHeldARequest(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	addr := listener.Addr().String()
	w := witness{Store: deserted{client: client.New(rpc.NewPool(rpc.TCP{}), nil)}}
	_ = w.beside(t.Context(), []local.Node{{Addr: addr}}, 1, func(ctx context.Context) error {
		ctx, done := w.follow(ctx, &w.batches)
		defer done()
		if conn, err := (rpc.TCP{}).Dial(ctx, addr); err == nil {
			_ = conn.Close()
		}
		ctx, cancel := context.WithTimeout(ctx, 4*controlEvery)
		defer cancel()
		_, err := w.Scan(ctx, nil, nil, nil)
		return err
	})
	scans, batches := w.testify()
	if len(scans) != 1 || scans[0].RefusedMs == 0 || !strings.Contains(scans[0].Refusal, "cluster") || len(batches) != 1 || batches[0].ConnectedMs == 0 {
		t.Errorf("got %v and %v", scans, batches)
	}
}

func TestOnlyControlsDuringARequestCount(t *testing.T) {
	s := slowRequest{Sent: time.Now(), TookMs: 1000}
	during := func(from, to int) period {
		return period{s.Sent.Add(time.Duration(from) * time.Second), s.Sent.Add(time.Duration(to) * time.Second)}
	}
	if got := s.worstOf([]period{during(-9, -1), during(-1, 2), during(0, 1), during(2, 9)}); got != 3000 {
		t.Errorf("got %v", got)
	}
}
