// Sizing prints the tables of docs/operating/sizing.md, or the same for another customer.
package main

import (
	"flag"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

func main() {
	terabytes := flag.Float64("tb", 900, "terabytes as stored, of one copy")
	rows := flag.Float64("rows", 2e6, "readings written in a second")
	scans := flag.Float64("scans", 5000, "day scans in a second")
	flag.Parse()
	fmt.Print(table(*terabytes*1e12, *rows, *scans))
	fmt.Print("\n", priceTable(*terabytes*1e12, *rows, *scans))
}

func table(bytes, rows, scans float64) string {
	var b strings.Builder
	b.WriteString("| | this customer | ten times as large |\n| --- | --- | --- |\n")
	small, large := size(bytes, rows, scans), size(10*bytes, 10*rows, 10*scans)
	line := func(name string, show func(float64) string, value func(cluster) float64) {
		fmt.Fprintf(&b, "| %s | %s | %s |\n", name, show(value(small)), show(value(large)))
	}
	count := func(v float64) string { return humanize.Comma(int64(v + 0.5)) }
	short := func(v float64) string { return fmt.Sprintf("%.2g", v) }
	space := func(v float64) string { return humanize.Bytes(uint64(v)) }
	odds := func(v float64) string {
		rounded, _ := strconv.ParseFloat(short(1/v), 64)
		return "1 in " + count(rounded)
	}

	line("tablets", count, func(c cluster) float64 { return c.tablets })
	line("days of history", count, func(c cluster) float64 { return c.bytes / bytesPerRow / c.rows / 86400 })
	line("servers", count, func(c cluster) float64 { return c.servers })
	line("storage nodes, of 8 TB each", count, func(c cluster) float64 { return c.stores })
	line("volumes", count, func(c cluster) float64 { return c.volumes })
	line("busy cores, of both kinds together", count, func(c cluster) float64 { return c.cores() })
	line("a server: writes called a second", count, func(c cluster) float64 { return c.deliveries / c.servers })
	line("a relay: writes called a second", count, func(c cluster) float64 { return c.relayCalls / math.Ceil(c.servers/groupServers) })
	line("a server: tablets, with all their footers", space, func(c cluster) float64 {
		return c.tablets / c.servers * (idleTabletBytes + slices*footerBytes)
	})
	line("a server: every top index", space, cluster.topIndexes)
	line("a server: every other index and filter (never held)", space, func(c cluster) float64 {
		return c.bytes / c.servers * (blockIndexShare + filterShare)
	})
	line("a server: the last day of every device, with indexes", space, cluster.lastDay)
	line("a server: memory, for a cache that holds that and the top indexes", space, cluster.warmMemory)
	line("a storage node: syncs a second", count, func(c cluster) float64 { return c.syncs / c.stores })
	line("a storage node: files written a second", space, func(c cluster) float64 { return c.rows * bytesPerRow * (1 + rewrites) * copies / c.stores })
	line("hours to rebuild a storage node", short, func(cluster) float64 { return repairSeconds(bytesPerStore, repairRate) / 3600 })
	line("a volume is down to one copy, in a year", odds, func(c cluster) float64 { return c.downTo(1) })
	line("a volume is lost, in a year", odds, func(c cluster) float64 { return c.downTo(0) })
	line("a volume is lost, if 1% of the nodes are destroyed at once", odds, cluster.lossInDisaster)
	line("the leading master's memory in a cold start", space, func(c cluster) float64 { return c.tablets * masterRowBytes })
	return b.String()
}
