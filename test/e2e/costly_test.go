package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
)

// Matching this pattern against the value takes hours, so a server that goes on with it fails the test.
func TestACostlyFilterEndsWithItsCallOrItsToken(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 1, ServerArgs: []string{"--pprof"}})
	row, pattern := []byte("large"), strings.Repeat("(?:.*a){1000}", 15)+"b"
	r.must(r.client.Table(rigTable).Apply(r.ctx, row, api.Put("f", nil, 1000, bytes.Repeat([]byte("a"), 16<<20))))
	server, admin := r.node("server-1"), r.token("observer", api.Grants{Admin: []string{"*"}})
	matching := func() bool {
		_, stacks := r.visit(server, admin, "GET /debug/pprof/goroutine?debug=1#") // The # cuts off the parameters that visit adds.
		if !strings.HasPrefix(stacks, "goroutine profile") {
			t.Fatalf("the server's stacks are %.200q", stacks)
		}
		return strings.Contains(stacks, "regexp.(*machine)")
	}

	calls := map[string]func(context.Context, api.Credentials) error{
		"read": func(ctx context.Context, c api.Credentials) error {
			_, err := r.connectAs(c).Table(rigTable).Get(ctx, row, api.Where(api.ValueMatches(pattern)))
			return err
		},
		"conditional write": func(ctx context.Context, c api.Credentials) error {
			deleteRow := []api.Mutation{api.DeleteRow()}
			_, err := r.connectAs(c).Table(rigTable).CheckAndMutate(ctx, row, api.ValueMatches(pattern), deleteRow, deleteRow)
			return err
		},
		"ReadRows": func(ctx context.Context, c api.Credentials) error {
			stream, err := bigtablepb.NewBigtableClient(r.gatewayOf(server, c)).ReadRows(ctx, &bigtablepb.ReadRowsRequest{
				TableName: "projects/p/instances/i/tables/" + rigTable,
				Filter:    &bigtablepb.RowFilter{Filter: &bigtablepb.RowFilter_ValueRegexFilter{ValueRegexFilter: []byte(pattern)}},
			})
			if err == nil {
				_, err = stream.Recv()
			}
			return err
		},
	}
	tokens := 0
	for what, call := range calls {
		for _, revoke := range []bool{false, true} {
			tokens++
			name := fmt.Sprint("caller-", tokens)
			credentials := r.token(name, api.Grants{Read: []string{rigTable}, Write: []string{rigTable}})
			ctx, cancel := context.WithCancel(context.Background()) // No deadline reaches the server.
			t.Cleanup(cancel)
			result := make(chan error, 1)
			go func() { result <- call(ctx, credentials) }()
			eventually(t, what+": the server is matching", func() bool { return len(result) > 0 || matching() })
			if len(result) > 0 {
				t.Fatalf("%s ended by itself: %v", what, <-result)
			}
			if revoke {
				r.must(r.client.RevokeToken(r.ctx, name))
			} else {
				cancel()
			}
			eventually(t, what+": the call has ended", func() bool { return len(result) > 0 })
			eventually(t, what+": the server has stopped matching", func() bool { return !matching() })
			if err := <-result; revoke && !errors.Is(err, api.ErrUnauthenticated) && grpcstatus.Code(err) != codes.Unauthenticated {
				t.Errorf("%s with a revoked token gave %v", what, err)
			}
		}
	}
	found, err := r.client.Table(rigTable).Get(r.ctx, row)
	if r.must(err); len(found.Cells) != 1 {
		t.Error("a predicate that was broken off chose a branch")
	}
}
