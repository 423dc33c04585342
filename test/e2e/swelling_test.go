package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

// B263. Each request ends in a mistake, which the gateway finds only by doing all the work.
func TestAGatewayJudgesRightsBeforeCostlyWork(t *testing.T) {
	const table = "projects/p/instances/i/tables/" + rigTable
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	chain := new(bigtablepb.RowFilter_Chain)
	for _, pattern := range []string{strings.Repeat(".{0,999}", 45), "("} {
		chain.Filters = append(chain.Filters, &bigtablepb.RowFilter{Filter: &bigtablepb.RowFilter_ValueRegexFilter{ValueRegexFilter: []byte(pattern)}})
	}
	for want, grants := range map[codes.Code]api.Grants{codes.PermissionDenied: {Monitor: true}, codes.InvalidArgument: {Admin: []string{rigTable}}} {
		gateway := r.gatewayOf(r.node("server-1"), r.token(want.String(), grants))
		_, err := bigtablepb.NewBigtableClient(gateway).CheckAndMutateRow(r.ctx, &bigtablepb.CheckAndMutateRowRequest{
			TableName: table, RowKey: []byte("r"), PredicateFilter: &bigtablepb.RowFilter{Filter: &bigtablepb.RowFilter_Chain_{Chain: chain}},
		})
		equal(t, "the code for a large pattern", grpcstatus.Code(err), want)
		_, err = adminpb.NewBigtableTableAdminClient(gateway).ModifyColumnFamilies(r.ctx, &adminpb.ModifyColumnFamiliesRequest{
			Name: table, Modifications: []*adminpb.ModifyColumnFamiliesRequest_Modification{{Id: strings.Repeat("f", 1<<20)}},
		})
		equal(t, "the code for a large change", grpcstatus.Code(err), want)
	}
}

// B268.
func TestAMasterStoresNoLongInstanceName(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	pool, master, long := r.poolOf(r.AsNode()), r.node("master-1").Addr, schema.Instance(strings.Repeat("i", 513))
	backUp := func(name string, instance, source schema.Instance) error {
		_, err := wire.CreateBackup.Call(r.ctx, pool, master, &wire.CreateBackupRequest{
			Name: name, Table: rigTable, Expires: time.Now().Add(24 * time.Hour).UnixMicro(), Instance: instance, SourceInstance: source,
		})
		return err
	}
	r.must(backUp("sound", long[1:], ""))
	_, created := wire.CreateTable.Call(r.ctx, pool, master, &wire.CreateTableRequest{Name: "new", Instance: long})
	_, restored := wire.RestoreTable.Call(r.ctx, pool, master, &wire.RestoreTableRequest{Name: "again", Backup: "sound", Instance: long})
	for i, err := range []error{created, restored, backUp("a", long, ""), backUp("b", "", long)} {
		if !errs.Is(err, errs.Invalid) {
			t.Errorf("call %d gave %v", i, err)
		}
	}
}

// B265.
func TestTheLatestRowsAreNotAllHeldAtOnce(t *testing.T) {
	const rows, prefixesEach = 16, 64
	r, server := swellRig(t)
	var prefixes []string
	for i := range rows {
		key := fmt.Sprintf("%02d%s", i, strings.Repeat("k", prefixesEach))
		r.must(r.client.Table(rigTable).Put(r.ctx, []byte(key), "f", nil, []byte(strings.Repeat("v", 2<<20))))
		for n := range prefixesEach {
			prefixes = append(prefixes, key[:3+n])
		}
	}
	form, c := "prefix="+strings.Join(prefixes, "&prefix="), r.token("reader", api.Grants{Read: []string{rigTable}})
	// The first rows are enough: a server that holds them all does so before it sends any.
	r.must(swellUntil(r.ctx, r, server, 1, len(form), func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+server.HTTP+rowsPath+"/latest", strings.NewReader(form))
		if err != nil {
			return err
		}
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		request.Header.Set("Authorization", "Bearer "+c.Token)
		response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: c.TLS, DisableKeepAlives: true}}).Do(request)
		if err != nil {
			return err
		}
		defer func() { _ = response.Body.Close() }()
		lines := json.NewDecoder(response.Body)
		for i, prefix := range prefixes[:prefixesEach+2] {
			var row struct{ Key string }
			if err := lines.Decode(&row); err != nil {
				return err
			} else if !strings.HasPrefix(row.Key, prefix) {
				return fmt.Errorf("line %d has row %q for prefix %q", i, row.Key, prefix)
			}
		}
		return nil
	}))
}
