// Package quota holds tokens to their rates, and tables to their sizes, across all servers. It does no I/O.
//
// Every API reaches a tablet server with its caller's token, so only tablet servers enforce anything. Each reports its [Usage]
// to the master, which answers with a [Ruling]. No request waits for the master: without one, the last ruling stands.
package quota

import (
	"github.com/cespare/xxhash/v2"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
)

// Usage is what one server reports.
type Usage struct {
	Tokens map[string]Demand `cbor:",omitempty"` // By identity, those with limits that it has seen lately.
	// Holdings has what the server holds of those in Ruling.Tables.
	Holdings map[ids.Table]Holding `cbor:",omitempty"`
	// Ruled has the Bytes of each table in the server's ruling, for a new leader.
	Ruled map[ids.Table]int64 `cbor:",omitempty"`
}

// Holding is some tablets of one table.
type Holding struct {
	Bytes     int64 // In files.
	Unflushed int64 // Before compression.
	// Coverage sums the hash of each tablet's end less that of its start. Over tablets that have each key once, all but wholeTable cancels out.
	Coverage uint64
}

const wholeTable = 1

// Add counts a tablet.
func (h *Holding) Add(tablet keys.Range, bytes, unflushed int64) {
	h.Bytes, h.Unflushed = h.Bytes+bytes, h.Unflushed+unflushed
	if h.Coverage += xxhash.Sum64(tablet.End) - xxhash.Sum64(tablet.Start); len(tablet.End) == 0 {
		h.Coverage += wholeTable
	}
}

// Demand is a token's, at one server.
type Demand struct {
	Used   float64 // The part of the token's limit that it has lately taken.
	Hungry bool    // It would take more.
}

// Ruling is what the master tells every server. It is never modified.
type Ruling struct {
	// Shares has, by identity, the part of a token's limit that any one server allows. For a token that is not here, that is all of it.
	Shares map[string]float64      `cbor:",omitempty"`
	Tables map[ids.Table]TableSize `cbor:",omitempty"` // All that have a limit.
}

// TableSize sets a table's bytes beside its limit.
type TableSize struct {
	Bytes, Limit int64
	Unflushed    int64 `cbor:",omitempty"` // As in Holding. Nobody can say how much of it will be left in files.

	Partial bool `cbor:"-"` // Some tablet was in no server's Usage.
}

// Full reports whether the table takes no more cells.
func (s TableSize) Full() bool { return s.Limit > 0 && s.Bytes >= s.Limit }

// Rule decides from the usage of all servers, the tables' limits, and the last ruling, which may be nil.
// A table that lacks a tablet shrinks only by stored, which has the bytes that the catalog has just given for some.
func Rule(servers []Usage, limits, stored map[ids.Table]int64, last *Ruling) *Ruling {
	r := &Ruling{Shares: map[string]float64{}, Tables: map[ids.Table]TableSize{}}
	demands, sums, ruled := map[string][]Demand{}, map[ids.Table]Holding{}, map[ids.Table]int64{}
	for _, usage := range servers {
		for table, n := range usage.Ruled {
			ruled[table] = max(ruled[table], n)
		}
		for token, d := range usage.Tokens {
			demands[token] = append(demands[token], d)
		}
		for table, h := range usage.Holdings {
			sum := sums[table]
			sums[table] = Holding{sum.Bytes + h.Bytes, sum.Unflushed + h.Unflushed, sum.Coverage + h.Coverage}
		}
	}
	for token, all := range demands {
		r.Shares[token] = fairShare(all)
	}
	for table, limit := range limits {
		sum := sums[table]
		size := TableSize{Bytes: sum.Bytes, Limit: limit, Unflushed: sum.Unflushed, Partial: sum.Coverage != wholeTable}
		switch bytes, counted := stored[table]; {
		case !size.Partial:
		case counted:
			size.Bytes = max(size.Bytes, bytes)
		case last != nil:
			size.Bytes = max(size.Bytes, last.Tables[table].Bytes)
		default:
			size.Bytes = max(size.Bytes, ruled[table])
		}
		r.Tables[table] = size
	}
	return r
}

// fairShare gives the hungry servers equal parts of what the others leave. If none is hungry, the busiest keeps what it
// has, and a part of what nobody uses. No server gets less than an even part.
func fairShare(demands []Demand) float64 {
	var hungry, used, most float64
	for _, d := range demands {
		if d.Hungry {
			hungry++
		} else {
			used, most = used+d.Used, max(most, d.Used)
		}
	}
	servers := float64(len(demands))
	share := most + (1-used)/servers
	if hungry > 0 {
		share = (1 - used) / hungry
	}
	return max(share, 1/servers)
}
