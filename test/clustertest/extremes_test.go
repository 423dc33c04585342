package clustertest_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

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
	"github.com/terntables/tern/internal/rpc"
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
	onFakeClock(t, clustertest.Options{Servers: 1}, func(t *testing.T, r *rig) {
		r.create("t")
		at := r.rows(r.catalog(), "t")[0].Location
		cells := blocktest.Block([]cell.Cell{{Row: key(1), Family: []byte("f"), Kind: cell.Put}}).Encode(nil, block.Fast)
		shared := r.asLists(wire.SharedWrite{Table: at.Table, Cells: cells, Shares: wire.Shares{{Entries: 5}, {Entries: -4}}})
		for name, err := range map[string]error{
			"shares": r.sendRaw(at.Owner.Addr, string(wire.RelayWrite), shared),
			"cuts":   r.sendRaw(r.Masters[0].Addr, string(wire.CreateTable), r.asLists(map[string]any{"Name": "u", "Cuts": cuts(3, 1)})),
		} {
			if !errs.Is(err, errs.Invalid) {
				t.Errorf("%s: got %v", name, err)
			}
		}
	})
}

var extremeNumbers = []int64{0, 1, 2, 3, 7, 12, -1, -2, math.MinInt64, math.MaxInt64, math.MaxInt32, 1 << 40}

// None of these is an address, so no request can make a node dial.
var extremeTexts = []string{"", "target", "target", "other", "b", "f", "*", "../..", "\x00\xff", strings.Repeat("long", 300)}

func oneOf[T any](random *rand.Rand, list []T) T { return list[random.IntN(len(list))] }

// stretchFields gives about a quarter of a value's fields extreme contents, down to some depth.
func stretchFields(random *rand.Rand, v reflect.Value, depth int) {
	if !v.CanSet() || depth == 0 || v.Type() == reflect.TypeFor[codec.Raw]() {
		return
	}
	changes, number := random.IntN(4) == 0, oneOf(random, extremeNumbers)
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
	case kind == reflect.Slice && changes && random.IntN(2) == 0: // Two more elements, which leave every sum as it was.
		for _, n := range []int64{-number, number} {
			v.Set(reflect.Append(v, reflect.Zero(v.Type().Elem())))
			setIntegers(v.Index(v.Len()-1), n)
			reflect.Swapper(v.Interface())(v.Len()-1, random.IntN(v.Len()))
		}
	case kind == reflect.Slice && (changes || v.Type().Elem().Kind() != reflect.Uint8):
		if changes {
			v.Set(reflect.Append(v, reflect.Zero(v.Type().Elem())))
		}
		for i := range v.Len() {
			stretchFields(random, v.Index(i), depth)
		}
	case !changes:
	case kind == reflect.String:
		v.SetString(oneOf(random, extremeTexts))
	case kind == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.CanInt():
		v.SetInt(number)
	case v.CanUint():
		v.SetUint(uint64(number))
	}
}

func setIntegers(v reflect.Value, n int64) {
	if v.Kind() == reflect.Struct {
		for _, field := range v.Fields() {
			setIntegers(field, n)
		}
	} else if v.CanInt() && v.CanSet() {
		v.SetInt(n)
	}
}

// confuseKinds replaces about a sixth of the values in some decoded CBOR by ones of any kind.
func confuseKinds(random *rand.Rand, value any) any {
	if random.IntN(6) == 0 {
		return oneOf(random, []any{nil, true, -1, 1.5, "text", []byte{1, 2}, []any{}, []any{nil}, []any{-1, 2}, map[any]any{}, []any{map[any]any{}}})
	}
	switch v := value.(type) {
	case []any:
		for i := range v {
			v[i] = confuseKinds(random, v[i])
		}
	case map[any]any:
		for _, key := range slices.SortedFunc(maps.Keys(v), func(a, b any) int { return cmp.Compare(fmt.Sprint(a), fmt.Sprint(b)) }) {
			v[key] = confuseKinds(random, v[key])
		}
	}
	return value
}

// extremeRequests returns variations of a method's sample, which may be nil.
func (r *rig) extremeRequests(random *rand.Rand, method string, sample any) (requests [][]byte) {
	for i := range 400 {
		request := reflect.New(rpc.RequestType(method))
		r.must(codec.Unmarshal(codec.Marshal(sample), request.Interface()))
		stretchFields(random, request.Elem(), 6)
		encoded := codec.Marshal(request.Interface())
		var tree any
		switch {
		case i%4 == 0:
			encoded = r.asLists(request.Interface())
		case i%8 == 1 && codec.Unmarshal(encoded, &tree) == nil:
			encoded = codec.Marshal(confuseKinds(random, tree))
		}
		requests = append(requests, encoded)
	}
	return requests
}

// A sound request may do all the harm that it is meant to. So each method has its own cluster, whose nodes must only go on answering.
func TestNoExtremeRequestEndsANode(t *testing.T) {
	t.Parallel()
	const server = 0
	nodesOf := func(r *rig) []string {
		_, store, _ := r.allSamples()
		return []string{server: r.Servers[0].Addr, r.Masters[0].Addr, store.Addr}
	}
	first, seeds := startWithTarget(t), testkit.Rand(t)
	answeredBy := map[string][]int{}
	for node, addr := range nodesOf(first) {
		methods, err := rpc.Methods.Call(first.ctx, first.pool, addr, &rpc.None{})
		first.must(err)
		for _, method := range *methods {
			answeredBy[method] = append(answeredBy[method], node)
		}
	}
	for _, method := range slices.Sorted(maps.Keys(answeredBy)) {
		random := rand.New(rand.NewPCG(seeds.Uint64(), 0))
		t.Run(method, func(t *testing.T) {
			if rpc.RequestType(method) == nil {
				return // It wraps another call, and package rpc fuzzes that.
			}
			r := startWithTarget(t)
			samples, store, disk := r.allSamples()
			table, nodes := r.rows(r.catalog(), "target")[0].Table, nodesOf(r)
			samples[string(wire.Locate)] = wire.LocateRequest{Table: table, Hints: true, Stretches: []wire.Stretch{{Tablets: 1}}}
			samples[string(wire.Reduce)] = wire.ReduceRequest{
				Table: table, Reduction: wire.BucketSeries, Ranges: []keys.Range{{}}, Series: &reduce.Series{Family: "f", Bucket: 1000},
			}
			requests := r.extremeRequests(random, method, samples[method])
			for _, node := range answeredBy[method] {
				parallel.Map(100, requests, func(request []byte) error {
					ctx, cancel := context.WithTimeout(r.ctx, 250*time.Millisecond) // A call may rightly wait for ever.
					defer cancel()
					return r.sendRawUnder(ctx, nodes[node], method, bytes.ReplaceAll(request, []byte(disk.Disk), []byte(store.Disk)))
				})
				if node == server && !strings.Contains(method, ".") { // Any client may call it.
					fresh := r.extremeRequests(testkit.Rand(t), method, samples[method])
					parallel.Map(64, fresh, func(request []byte) error { return r.sendRaw(nodes[node], method, request) })
					r.mustStillServe()
				}
			}
			for _, addr := range nodes {
				if _, err := rpc.Methods.Call(r.ctx, r.pool, addr, &rpc.None{}); errs.Silent(err) {
					t.Error(err)
				}
			}
		})
	}
}

func startWithTarget(t *testing.T) *rig {
	r := startAlone(t, clustertest.Options{Servers: 1})
	r.must(r.create("target", key(5)).Apply(r.ctx, key(1), tern.Put("f", nil, 1000, []byte("1"))))
	return r
}

func (r *rig) mustStillServe() {
	load := r.newLedger("after", 2)
	load.write(10)
	load.verify()
}
