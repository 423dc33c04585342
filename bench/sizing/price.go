package main

import (
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

// What tiering by age is assumed to be given. README.md has the reasons.
const (
	daysOnNodes   = 16.0 // The peak that tern bench history measured, with --tier-after-days 2.
	outageDays    = 7.0  // For which the storage nodes have room while the bucket is down.
	syncsPerStore = 5000
	erasureCoding = 1.5 // The bucket's raw bytes for each stored one.
	diskFill      = 0.85

	windowsPerHistory = 60
	partBytes         = 8 << 20 // Of an upload, which takes two more requests to begin and end.
	readBackBytes     = 1 << 20
	month             = 30 * 86400
)

// prices are in dollars: for a terabyte and month, or for a million requests.
type prices struct{ disk, bucket, put, get float64 }

var (
	ownedPrices  = prices{disk: 15, bucket: 15 * erasureCoding / diskFill}
	rentedPrices = prices{disk: 80, bucket: 21, put: 5, get: 0.4}
)

// placement is where a cluster's bytes are, in one copy.
type placement struct {
	stores, nodeBytes, bucketBytes float64
	puts, gets                     float64 // In a month.
}

func (p placement) nodeDisks() float64 { return p.nodeBytes * copies / diskFill }

func (p placement) monthly(at prices) float64 {
	return (p.nodeDisks()*at.disk+p.bucketBytes*at.bucket)/1e12 + (p.puts*at.put+p.gets*at.get)/1e6
}

func (c cluster) onNodes() placement { return placement{stores: c.stores, nodeBytes: c.bytes} }

// tiered counts all bytes in the bucket, though the newest are not there yet.
func (c cluster) tiered() placement {
	perSecond := c.rows * bytesPerRow
	p := placement{nodeBytes: math.Min(c.bytes, perSecond*86400*(daysOnNodes+outageDays)), bucketBytes: c.bytes}
	p.stores = math.Ceil(math.Max(c.syncs/syncsPerStore, copies*p.nodeBytes/bytesPerStore))
	objectBytes := tabletBytes / windowsPerHistory
	objects := perSecond * month / objectBytes
	p.puts = objects * (math.Ceil(objectBytes/partBytes) + 2)
	p.gets = objects * math.Ceil(objectBytes/readBackBytes)
	return p
}

func priceTable(bytes, rows, scans float64) string {
	var b strings.Builder
	b.WriteString("| | all on storage nodes | tiered by age |\n| --- | --- | --- |\n")
	c := size(bytes, rows, scans)
	line := func(name, unit string, value func(placement) float64) {
		show := func(p placement) string { return fmt.Sprintf(unit, humanize.Comma(int64(value(p)+0.5))) }
		fmt.Fprintf(&b, "| %s | %s | %s |\n", name, show(c.onNodes()), show(c.tiered()))
	}
	line("room on the storage nodes, for one copy", "%s TB", func(p placement) float64 { return p.nodeBytes / 1e12 })
	line("in the bucket", "%s TB", func(p placement) float64 { return p.bucketBytes / 1e12 })
	line("storage nodes", "%s", func(p placement) float64 { return p.stores })
	line("a storage node: syncs a second", "%s", func(p placement) float64 { return c.syncs / p.stores })
	line("the storage nodes' disks", "%s TB", func(p placement) float64 { return p.nodeDisks() / 1e12 })
	line("the bucket's disks", "%s TB", func(p placement) float64 { return p.bucketBytes * erasureCoding / diskFill / 1e12 })
	line("requests a month, to upload and read back", "%s million", func(p placement) float64 { return (p.puts + p.gets) / 1e6 })
	line("**a month, on your own disks**", "$%s", func(p placement) float64 { return p.monthly(ownedPrices) })
	line("**a month, rented**", "$%s", func(p placement) float64 { return p.monthly(rentedPrices) })
	return b.String()
}
