package e2e

import (
	"context"
	"strings"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

// patternCrashText returns 433 bytes of valid RE2, whose size filter.instructions takes for exactly 1<<64.
func patternCrashText() string {
	pattern := "(?:(?:a){0}" + strings.Repeat("b", 11) + "){16}"
	for range 14 {
		pattern = "(?:(?:" + pattern + "){0}" + strings.Repeat("b", 12) + "){16}"
	}
	return "(?:(?:" + pattern + "){0}" + strings.Repeat("b", 13) + "){16}"
}

func patternCrashCheck(r *rig) {
	r.Helper()
	time.Sleep(time.Second)
	for _, n := range r.WithRole(local.Server) {
		if _, after, crashed := strings.Cut(r.logOf(n.Name), "panic: "); crashed {
			why, _, _ := strings.Cut(after, "\n")
			r.Errorf("%s has died: %s", n.Name, why)
		}
	}
}

// The token has no right on any table. The gateway compiles the filter before anybody asks for one.
func TestBugPatternCrashesGateway(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	gateway := bigtablepb.NewBigtableClient(r.gatewayOf(r.node("server-1"), r.token("prometheus", api.Grants{Monitor: true})))
	stream, err := gateway.ReadRows(r.ctx, &bigtablepb.ReadRowsRequest{
		TableName: "projects/p/instances/i/tables/none",
		Filter:    &bigtablepb.RowFilter{Filter: &bigtablepb.RowFilter_RowKeyRegexFilter{RowKeyRegexFilter: []byte(patternCrashText())}},
	})
	r.must(err)
	_, _ = stream.Recv()
	patternCrashCheck(r)
}

// The client asks again wherever the tablet is recovered, so one Get ends every server in turn.
func TestBugPatternCrashesEveryServer(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t, local.Options{Secure: true})
	reader := r.connectAs(r.token("dashboard", api.Grants{Read: []string{rigTable}}))
	ctx, cancel := context.WithTimeout(r.ctx, 15*time.Second)
	defer cancel()
	_, _ = reader.Table(rigTable).Get(ctx, []byte("row"), api.Where(api.KeyMatches(patternCrashText())))
	patternCrashCheck(r)
}
