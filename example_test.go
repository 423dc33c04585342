package tern_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/terntables/tern"
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// newTable makes a table with the family "r", and a function that drops it.
func newTable(ctx context.Context, name string, cuts ...[]byte) (*tern.Table, func()) {
	client, err := tern.Connect(ctx, addrs()...)
	check(err)
	check(client.CreateTable(ctx, tern.Schema{Name: name, Families: []tern.Family{{Name: "r"}}}, cuts...))
	return client.Table(name), func() {
		check(client.DropTable(ctx, name))
		client.Close()
	}
}

func Example() {
	ctx := context.Background()
	client, err := tern.Connect(ctx, addrs()...) // The host:port of any masters or servers.
	check(err)
	defer client.Close()

	check(client.CreateTable(ctx, tern.Schema{
		Name:     "fleet",
		Families: []tern.Family{{Name: "r", Rule: tern.Rule{MaxAge: 30 * 24 * time.Hour}}},
	}))
	table := client.Table("fleet")
	check(table.Put(ctx, []byte("truck-7/0900"), "r", []byte("speed"), []byte("61")))
	check(table.Put(ctx, []byte("truck-7/0920"), "r", []byte("speed"), []byte("48")))
	check(table.Put(ctx, []byte("truck-8/0900"), "r", []byte("speed"), []byte("0")))

	for row, err := range table.Scan(ctx, tern.Prefix([]byte("truck-7/"))) {
		check(err)
		speed, _ := row.Value("r", []byte("speed"))
		fmt.Printf("%s %s\n", row.Key, speed)
	}
	check(client.DropTable(ctx, "fleet"))
	// Output:
	// truck-7/0900 61
	// truck-7/0920 48
}

func ExampleClient_AlterTable() {
	ctx := context.Background()
	client, err := tern.Connect(ctx, addrs()...)
	check(err)
	defer client.Close()

	check(client.CreateTable(ctx, tern.Schema{Name: "trucks", Families: []tern.Family{{Name: "old"}}}, []byte("m")))
	check(client.AlterTable(ctx, "trucks", tern.DropFamily("old"), tern.AddFamily("state", tern.Rule{MaxVersions: 1})))
	schema, err := client.DescribeTable(ctx, "trucks")
	check(err)
	for _, f := range schema.Families {
		fmt.Println(f.Name, "keeps", f.Rule.MaxVersions)
	}
	tablets, err := client.Tablets(ctx, "trucks")
	check(err)
	for _, t := range tablets {
		fmt.Printf("%q to %q\n", t.Start, t.End)
	}
	check(client.DropTable(ctx, "trucks"))
	// Output:
	// state keeps 1
	// "" to "m"
	// "m" to ""
}

func ExampleTable_Apply() {
	ctx := context.Background()
	table, drop := newTable(ctx, "apply")
	defer drop()

	key := []byte("truck-7")
	check(table.Put(ctx, key, "r", []byte("fault"), []byte("flat tyre")))
	check(table.Apply(ctx, key,
		tern.DeleteColumn("r", []byte("fault")),
		tern.Put("r", []byte("state"), tern.ServerTime, []byte("repaired")),
	))
	row, err := table.Get(ctx, key)
	check(err)
	for _, c := range row.Cells {
		fmt.Printf("%s:%s = %s\n", c.Family, c.Qualifier, c.Value)
	}
	// Output: r:state = repaired
}

func ExampleTable_Write() {
	ctx := context.Background()
	table, drop := newTable(ctx, "batch", []byte("m"))
	defer drop()

	var batch tern.Batch
	now := tern.At(time.Now())
	batch.Put([]byte("bus-1"), "r", []byte("speed"), now, []byte("30"))
	batch.Put([]byte("car-1"), "typo", []byte("speed"), now, []byte("90"))
	batch.Put([]byte("van-1"), "r", []byte("speed"), now, []byte("55"))
	if failed, ok := errors.AsType[*tern.BatchError](table.Write(ctx, &batch)); ok {
		for i, err := range failed.Errors {
			switch {
			case errors.Is(err, tern.ErrRefused):
				fmt.Println("write", i, "was not applied")
			case errors.Is(err, tern.ErrUnknown):
				fmt.Println("write", i, "may have been applied")
			}
		}
	}
	rows, err := table.GetMany(ctx, [][]byte{[]byte("van-1"), []byte("car-1"), []byte("bus-1")})
	check(err)
	for _, row := range rows {
		fmt.Printf("%s has %d\n", row.Key, len(row.Cells))
	}
	// Output:
	// write 1 was not applied
	// van-1 has 1
	// car-1 has 0
	// bus-1 has 1
}

func ExampleBulkWriter() {
	ctx := context.Background()
	table, drop := newTable(ctx, "bulk", []byte("truck-3"), []byte("truck-6"))
	defer drop()

	// These puts carry their own timestamps, so applying one twice does no harm.
	w := table.NewBulkWriter(ctx, tern.BulkOptions{AtLeastOnce: true})
	var key []byte
	for i := range 10_000 {
		key = fmt.Appendf(key[:0], "truck-%d/%04d", i%10, i/10)
		check(w.Add(key, tern.Put("r", []byte("speed"), tern.Timestamp(i), []byte("61"))))
	}
	check(w.Close())

	rows := 0
	for _, err := range table.Scan(ctx, tern.All()) {
		check(err)
		rows++
	}
	fmt.Println(rows, "rows")
	// Output: 10000 rows
}

func ExampleTable_Scan() {
	ctx := context.Background()
	table, drop := newTable(ctx, "scan", []byte("0930"))
	defer drop()
	var batch tern.Batch
	for key, state := range map[string]string{"0900": "stopped", "0920": "stopped", "0940": "moving", "1000": "stopped"} {
		batch.Put([]byte(key), "r", []byte("state"), tern.ServerTime, []byte(state))
	}
	check(table.Write(ctx, &batch))

	// The last two stops.
	stopped := tern.Chain(tern.Column("r", []byte("state")), tern.Newest(1), tern.Value([]byte("stopped")))
	for row, err := range table.Scan(ctx, tern.All(), tern.Reverse(), tern.Limit(2), tern.Where(stopped)) {
		check(err)
		fmt.Printf("%s\n", row.Key)
	}
	// Output:
	// 1000
	// 0920
}

func ExampleTable_ScanCells() {
	ctx := context.Background()
	table, drop := newTable(ctx, "wide")
	defer drop()
	var batch tern.Batch
	for i := range 20_000 {
		batch.Put([]byte("photos"), "r", fmt.Append(nil, i), 0, make([]byte, 100))
	}
	check(table.Write(ctx, &batch))

	size := map[string]int{}
	var last string
	for c, err := range table.ScanCells(ctx, tern.All()) {
		if errors.Is(err, tern.ErrRowRestarted) {
			delete(size, last)
			continue
		}
		check(err)
		last = string(c.Key)
		size[last] += len(c.Value)
	}
	fmt.Println(size)
	// Output: map[photos:2000000]
}

func ExampleTable_CheckAndMutate() {
	ctx := context.Background()
	table, drop := newTable(ctx, "claims")
	defer drop()

	for _, driver := range []string{"Ana", "Bo"} {
		claim := []tern.Mutation{tern.Put("r", []byte("driver"), tern.ServerTime, []byte(driver))}
		taken, err := table.CheckAndMutate(ctx, []byte("truck-7"), tern.Column("r", []byte("driver")), nil, claim)
		check(err)
		fmt.Println(driver, "got it:", !taken)
	}
	// Output:
	// Ana got it: true
	// Bo got it: false
}

func ExampleTable_Increment() {
	ctx := context.Background()
	table, drop := newTable(ctx, "totals")
	defer drop()

	for _, trip := range []int64{120, 35} {
		km, err := table.Increment(ctx, []byte("truck-7"), "r", []byte("km"), trip)
		check(err)
		route, err := table.Append(ctx, []byte("truck-7"), "r", []byte("trips"), fmt.Appendf(nil, "+%d", trip))
		check(err)
		fmt.Printf("%d = %s\n", km, route)
	}
	// Output:
	// 120 = +120
	// 155 = +120+35
}
