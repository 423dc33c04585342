package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/rpc/wire"
)

// stampedRow is one cell, at a whole millisecond.
type stampedRow struct {
	key string
	at  tern.Timestamp
}

// wayIn writes rows, and reports which were refused as invalid.
type wayIn func(ctx context.Context, rows []stampedRow) (refused []bool)

func (st *stage) nativeWay(c *tern.Client) wayIn {
	return func(ctx context.Context, rows []stampedRow) []bool {
		var b tern.Batch
		for _, r := range rows {
			b.Put([]byte(r.key), "f", nil, r.at, []byte("v"))
		}
		refused, err := make([]bool, len(rows)), c.Table(notes).Write(ctx, &b)
		if batch, ok := errors.AsType[*tern.BatchError](err); ok {
			for i, err := range batch.Errors {
				refused[i] = st.isInvalid(err)
			}
		} else {
			st.must(err)
		}
		return refused
	}
}

func (st *stage) isInvalid(err error) bool {
	if errors.Is(err, tern.ErrInvalid) && strings.Contains(err.Error(), "max-future") {
		return true
	}
	st.must(err)
	return false
}

func (st *stage) conditionalWay(ctx context.Context, rows []stampedRow) (refused []bool) {
	for _, r := range rows {
		put := []tern.Mutation{tern.Put("f", nil, r.at, []byte("v"))}
		_, err := st.admin.Table(notes).CheckAndMutate(ctx, []byte(r.key), tern.Nothing(), put, put)
		refused = append(refused, st.isInvalid(err))
	}
	return refused
}

func (st *stage) bigtableWay() wayIn {
	addrs, options := st.reachGateways()
	conn, err := grpc.NewClient("passthrough:///"+addrs[0], append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	st.must(err)
	st.t.Cleanup(func() { _ = conn.Close() })
	return func(ctx context.Context, rows []stampedRow) []bool {
		request := &bigtablepb.MutateRowsRequest{TableName: "projects/p/instances/i/tables/" + notes}
		for _, r := range rows {
			set := &bigtablepb.Mutation_SetCell{FamilyName: "f", TimestampMicros: int64(r.at), Value: []byte("v")}
			mutations := []*bigtablepb.Mutation{{Mutation: &bigtablepb.Mutation_SetCell_{SetCell: set}}}
			request.Entries = append(request.Entries, &bigtablepb.MutateRowsRequest_Entry{RowKey: []byte(r.key), Mutations: mutations})
		}
		answers, err := bigtablepb.NewBigtableClient(conn).MutateRows(ctx, request, grpc.WaitForReady(true))
		st.must(err)
		refused := make([]bool, len(rows))
		for answered := 0; answered < len(rows); {
			answer, err := answers.Recv()
			st.must(err)
			for _, e := range answer.Entries {
				code := codes.Code(e.Status.GetCode())
				if refused[e.Index] = code == codes.InvalidArgument; !refused[e.Index] && code != codes.OK {
					st.must(fmt.Errorf("an entry got %v", e.Status))
				}
				answered++
			}
		}
		return refused
	}
}

func (st *stage) httpWay() wayIn {
	post := st.serveHTTP(1, true)
	return func(ctx context.Context, rows []stampedRow) (refused []bool) {
		var body strings.Builder
		for _, r := range rows {
			fmt.Fprintf(&body, `{"key":%q,"cells":[{"family":"f","qualifier":"","timestamp":%d,"value":"v"}]}`+"\n", r.key, r.at)
		}
		_, text := post(strings.NewReader(body.String()))
		for _, r := range rows {
			row, err := st.admin.Table(notes).Get(ctx, []byte(r.key))
			st.must(err)
			if refused = append(refused, len(row.Cells) == 0); len(row.Cells) == 0 && !strings.Contains(text, "max-future") {
				st.must(fmt.Errorf("row %s is not written, and the answer is %s", r.key, text))
			}
		}
		return refused
	}
}

// The model is a map of the acknowledged rows, and the limit. The limit also falls below cells that are only in a log.
func TestCellsBeyondTheFutureLimitAreRefusedRowByRowAndNoneThatWasAcknowledgedIsLost(t *testing.T) {
	s := calm()
	s.gateways, s.Servers = true, 4
	onStage(t, s, func(st *stage) {
		dice, ctx := rand.New(rand.NewPCG(s.seed, 1)), st.within(time.Hour)
		relaying, err := st.connectRelaying(ctx, 1)
		st.must(err)
		ways := []wayIn{st.nativeWay(st.admin), st.nativeWay(relaying), st.conditionalWay, st.bigtableWay(), st.httpWay()}
		leads := []time.Duration{-time.Hour, 0, 50 * time.Minute, 70 * time.Minute, 23 * time.Hour, 25 * time.Hour, 365 * 24 * time.Hour}
		someKey := func() string { return fmt.Sprintf("x%c%d", 'a'+dice.IntN(26), dice.Int64()) }
		model, limit := map[string]tern.Timestamp{}, time.Duration(0)
		verify := func(table string) {
			got := map[string]tern.Timestamp{}
			for row, err := range st.admin.Table(table).Scan(ctx, tern.Prefix([]byte("x"))) {
				st.must(err)
				got[string(row.Key)] = row.Cells[0].Timestamp
			}
			if !maps.Equal(got, model) {
				st.must(fmt.Errorf("%s has %d rows, which differ from the model's %d", table, len(got), len(model)))
			}
		}
		calls := st.callsOf(func() {
			for step := range 60 {
				rows, want := make([]stampedRow, 8), make([]bool, 8)
				for i := range rows {
					lead := leads[dice.IntN(len(leads))]
					rows[i], want[i] = stampedRow{someKey(), tern.At(time.Now().Add(lead).Truncate(time.Millisecond))}, limit != 0 && lead > limit
				}
				for i, refused := range ways[step%len(ways)](ctx, rows) {
					if refused != want[i] {
						st.must(fmt.Errorf("way %d, limit %v: a cell at %v was refused: %t", step%len(ways), limit, rows[i].at.Time(), refused))
					} else if !refused {
						model[rows[i].key] = rows[i].at
					}
				}
				if step%6 == 0 || dice.IntN(6) == 0 {
					limit = []time.Duration{0, time.Hour, time.Hour, 24 * time.Hour}[dice.IntN(4)]
					st.must(st.admin.AlterTable(ctx, notes, tern.SetMaxFuture(limit)))
				}
				switch key := []byte(someKey()); dice.IntN(8) {
				case 0:
					st.must(st.admin.Split(ctx, notes, key))
				case 1:
					st.must(st.admin.Move(ctx, notes, key, st.servers[dice.IntN(s.Servers)].Name))
				case 2:
					_ = st.admin.Merge(ctx, notes, key) // The last tablet has no neighbour.
				case 3:
					const fence = "fenced a server"
					fences := st.diary.count(fence)
					restart := st.servers[1+dice.IntN(s.Servers-1)].kill()
					verify(notes)
					restart()
					st.eventually(serviceLimit, func(context.Context) error { // Until then, the status may count the dead process.
						if st.diary.count(fence) == fences {
							return errors.New("the killed server has not been fenced")
						}
						return nil
					})
					st.awaitServers()
				}
			}
		})
		if calls[string(wire.RelayWrite)] == 0 {
			t.Error("nothing was relayed")
		}
		st.must(st.admin.AlterTable(ctx, notes, tern.SetMaxFuture(time.Hour)))
		_, err = st.admin.CreateBackup(ctx, "kept", notes, time.Time{})
		st.must(err)
		st.must(st.admin.RestoreTable(ctx, "restored", "kept", tern.RestoreOptions{}))
		verify("restored")
		if !st.isInvalid(st.admin.Table("restored").Apply(ctx, []byte("x"), tern.Put("f", nil, tern.At(time.Now().Add(2*time.Hour)), nil))) {
			t.Error("the restored table has no limit")
		}
		for key := range model { // An append takes the timestamp of the newest version, however far ahead that is.
			_, err := st.admin.Table(notes).Append(ctx, []byte(key), "f", nil, []byte("w"))
			st.must(err)
		}
	})
}
