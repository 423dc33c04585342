package clustertest_test

import (
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/reduce"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/clustertest"
)

// asLists encodes the types that are meant to be packed as lists of their elements.
func (r *rig) asLists(request any) []byte {
	mode, err := cbor.EncOptions{BinaryMarshaler: cbor.BinaryMarshalerNone}.EncMode()
	r.must(err)
	encoded, err := mode.Marshal(request)
	r.must(err)
	return encoded
}

// B257.
func TestALookUpOfANegativeNumberOfTabletsIsRefused(t *testing.T) {
	r := start(t, clustertest.Options{Servers: 1})
	r.create("t")
	at := r.rows(r.catalog(), "t")[0].Location
	for _, ahead := range []int{-1, -2, math.MinInt} {
		request := &wire.LocateRequest{Table: at.Table, Hints: true, Ahead: ahead, Stretches: []wire.Stretch{{Tablets: 1}}}
		if _, err := wire.Locate.Call(r.ctx, r.pool, at.Owner.Addr, request); !errs.Is(err, errs.Invalid) {
			t.Errorf("%d tablets ahead: got %v", ahead, err)
		}
	}
}

// B258.
func TestAPackedFieldThatComesAsAListIsRefused(t *testing.T) {
	r := start(t, clustertest.Options{Servers: 1})
	r.create("t")
	at := r.rows(r.catalog(), "t")[0].Location
	cells := blocktest.Block([]cell.Cell{{Row: key(1), Family: []byte("f"), Kind: cell.Put}}).Encode(nil, block.Fast)
	shared := r.asLists(wire.SharedWrite{Table: at.Table, Cells: cells, Shares: wire.Shares{{Entries: 5}, {Entries: -4}}})
	for name, err := range map[string]error{
		"shares":   r.sendRaw(at.Owner.Addr, string(wire.RelayWrite), shared),
		"outcomes": r.sendRaw(at.Owner.Addr, string(wire.RelayOutcomes), shared),
		"cuts":     r.sendRaw(r.Masters[0].Addr, string(wire.CreateTable), r.asLists(map[string]any{"Name": "u", "Cuts": cuts(3, 1)})),
	} {
		if !errs.Is(err, errs.Invalid) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

var extremeNumbers = []int64{0, 1, 2, 3, 7, 12, -1, -2, math.MinInt64, math.MaxInt64, math.MaxInt32, 1 << 40}

// stretchFields gives about a quarter of a value's fields extreme contents, down to some depth.
func stretchFields(random *rand.Rand, v reflect.Value, depth int) {
	if !v.CanSet() || depth == 0 {
		return
	}
	changes, number := random.IntN(4) == 0, extremeNumbers[random.IntN(len(extremeNumbers))]
	switch kind := v.Kind(); {
	case kind == reflect.Struct:
		for _, field := range v.Fields() {
			stretchFields(random, field, depth-1)
		}
	case kind == reflect.Pointer:
		if changes && v.IsNil() {
			v.Set(reflect.New(v.Type().Elem()))
		}
		stretchFields(random, v.Elem(), depth)
	case kind == reflect.Slice && (changes || v.Type().Elem().Kind() != reflect.Uint8):
		if changes {
			v.Set(reflect.Append(v, reflect.Zero(v.Type().Elem())))
		}
		for i := range v.Len() {
			stretchFields(random, v.Index(i), depth)
		}
	case !changes:
	case kind == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.CanInt():
		v.SetInt(number)
	case v.CanUint():
		v.SetUint(uint64(number))
	}
}

func TestNoExtremeFieldInAClientsRequestHarmsAServer(t *testing.T) {
	const requestsEach = 400
	r := start(t, clustertest.Options{Servers: 1})
	r.must(r.create("target", key(5)).Apply(r.ctx, key(1), tern.Put("f", nil, 1000, []byte("1"))))
	random, at, samples := testkit.Rand(t), r.rows(r.catalog(), "target")[0].Location, r.samples()
	samples[string(wire.Locate)] = wire.LocateRequest{Table: at.Table, Hints: true, Stretches: []wire.Stretch{{Tablets: 1}}}
	samples[string(wire.CheckHistory)] = wire.HistoryRequest{Seen: r.Registry.Seen()}
	samples[string(wire.Reduce)] = wire.ReduceRequest{
		Table: at.Table, Reduction: wire.BucketSeries, Ranges: []keys.Range{{}}, Series: &reduce.Series{Family: "f", Bucket: 1000},
	}
	for _, method := range slices.Sorted(maps.Keys(samples)) {
		if strings.Contains(method, ".") { // Only nodes may call it.
			continue
		}
		var requests [][]byte
		for i := range requestsEach {
			request := reflect.New(reflect.TypeOf(samples[method]))
			r.must(codec.Unmarshal(codec.Marshal(samples[method]), request.Interface()))
			stretchFields(random, request.Elem(), 5)
			encode := codec.Marshal
			if i%4 == 0 {
				encode = r.asLists
			}
			requests = append(requests, encode(request.Interface()))
		}
		parallel.Map(64, requests, func(request []byte) error { return r.sendRaw(at.Owner.Addr, method, request) })
	}
	load := r.newLedger("after", 2)
	load.write(10)
	load.verify()
}
