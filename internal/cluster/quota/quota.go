// Package quota holds tokens to their rates, and tables to their sizes, across all servers. It does no I/O.
//
// Every API reaches a tablet server with its caller's token, so only tablet servers enforce anything. Each reports its [Usage]
// to the master, which answers with a [Ruling]. No request waits for the master: without one, the last ruling stands.
package quota

import "github.com/terntables/tern/internal/base/ids"

// Usage is what one server reports.
type Usage struct {
	Tokens map[string]Demand   `cbor:",omitempty"` // By name, those with limits that it has seen lately.
	Tables map[ids.Table]int64 `cbor:",omitempty"` // Its bytes of those in Ruling.Tables.
}

// Demand is a token's, at one server.
type Demand struct {
	Used   float64 // The part of the token's limit that it has lately taken.
	Hungry bool    // It would take more.
}

// Ruling is what the master tells every server. It is never modified.
type Ruling struct {
	// Shares has, by name, the part of a token's limit that any one server allows. For a token that is not here, that is all of it.
	Shares map[string]float64      `cbor:",omitempty"`
	Tables map[ids.Table]TableSize `cbor:",omitempty"` // All that have a limit.
}

// TableSize sets a table's bytes beside its limit.
type TableSize struct{ Bytes, Limit int64 }

// Full reports whether the table takes no more cells.
func (s TableSize) Full() bool { return s.Limit > 0 && s.Bytes >= s.Limit }

// Rule decides from the usage of all servers, and the tables' limits.
func Rule(servers []Usage, limits map[ids.Table]int64) *Ruling {
	r := &Ruling{Shares: map[string]float64{}, Tables: map[ids.Table]TableSize{}}
	demands, bytes := map[string][]Demand{}, map[ids.Table]int64{}
	for _, usage := range servers {
		for token, d := range usage.Tokens {
			demands[token] = append(demands[token], d)
		}
		for table, n := range usage.Tables {
			bytes[table] += n
		}
	}
	for token, all := range demands {
		r.Shares[token] = fairShare(all)
	}
	for table, limit := range limits {
		r.Tables[table] = TableSize{bytes[table], limit}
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
