package main

// release is the Go release whose source the edits fit.
const release = "go1.26"

// An edit replaces a piece of text in a file under GOROOT/src, which must have it so many times.
type edit struct {
	file     string
	times    int
	old, new string // In new, @ stands for old.
}

// added names, for each file of the folder added, the package under GOROOT/src that gets it.
var added = map[string]string{"runtime.go.txt": "runtime", "synctest.go.txt": "testing/synctest", "maps.go.txt": "internal/runtime/maps"}

var edits = []edit{
	// One thread runs Go code, and every machine seems to have the same cores.
	{"runtime/proc.go", 1, "\tif procresize(procs) != nil {", "procs, sched.customGOMAXPROCS = 1, true\n@"},
	{"runtime/debug.go", 1, "func GOMAXPROCS(n int) int {", "@ return seededProcs }\nfunc _(n int) int {"},
	{"runtime/debug.go", 1, "return int(numCPUStartup)", "return seededProcs"},

	// The goroutines of a bubble take turns.
	{
		"runtime/synctest.go", 1, "\tgp.bubble = bubble\n\tdefer func() {",
		"gp.bubble = bubble\nseededBegin(gp)\ndefer func() {\nseeded.bubble, seeded.turn = nil, 0",
	},
	{"runtime/proc.go", 1, "func runqput(pp *p, gp *g, next bool) {", "@\nif seededHold(gp) { return }"},
	{"runtime/proc.go", 1, "func park_m(gp *g) {", "@\nyields := seededYields(gp)\nif yields { seeded.turn.set(getg()) }"},
	{"runtime/proc.go", 1, "execute(gp, true) // Schedule it back", "if yields { seeded.turn.set(gp) }\n@"},
	{"runtime/proc.go", 1, "\t\tbubble.decActive()\n\t}\n\n\tschedule()", "bubble.decActive()\n}\nif yields { seededPass() }\nschedule()"},
	{"runtime/proc.go", 1, "\tgdestroy(gp)\n\tschedule()", "gdestroy(gp)\nif gp == seeded.turn.ptr() { seededPass() }\nschedule()"},
	{"runtime/proc.go", 1, "func gosched_m(gp *g) {", "@\nif gp == seeded.turn.ptr() && gp.bubble != nil { seededGosched(gp) }"},
	{"runtime/coro.go", 1, "setGNoWB(&mp.curg, gnext)", "if bubble != nil { seeded.turn.set(gnext) }\n@"},

	// Nothing goes by the real clock or by the collector.
	{"internal/sync/mutex.go", 1, "starvationThresholdNs = 1e6", "starvationThresholdNs = 1e18"},
	{"runtime/mgc.go", 1, "if poolcleanup != nil {", "if poolcleanup != nil && seeded.bubble == nil {"},

	// The seed decides what is otherwise random.
	{"runtime/rand.go", 1, "globalRand.state.Init(*seed)", "*seed = [32]byte{1}\n@"},
	{"runtime/rand.go", 1, "func rand() uint64 {", "@\nif getg().bubble != nil { return seededPeek() }"},
	{"runtime/select.go", 1, "cheaprandn(uint32(norder + 1))", "uint32(seededDraw() % uint64(norder+1))"},
	{"runtime/time.go", 1, "t.rand = cheaprand()", "t.rand = uint32(seededRoll())"},
	{"internal/sync/hashtriemap.go", 1, "ht.seed = uintptr(runtime_rand())", ""},
	{"math/rand/rand.go", 1, "runtime_rand runtime.rand", "runtime_rand runtime.seededDraw"},
	{"math/rand/v2/rand.go", 1, "runtime_rand runtime.rand", "runtime_rand runtime.seededDraw"},

	// Most goroutines of a trial are brief, and would each copy their stack twice.
	{"runtime/stack.go", 1, "if avg < fixedStack {\n\t\tavg = fixedStack", "if avg < 8<<10 {\navg = 8 << 10"},

	// No order depends on an address: neither that in which a select arms its timers, nor that of a map.
	{"runtime/select.go", 1, "\t\t\tblockTimerChan(c)\n", ""},
	{"runtime/select.go", 1, "nextp = &gp.waiting", "@\nfor _, cas := range scases { if cas.c != nil && cas.c.timer != nil { blockTimerChan(cas.c) } }"},
	{"internal/runtime/maps/table.go", 1, "const maxTableCapacity = 1024", "const maxTableCapacity = 8192"},
	{"internal/runtime/maps/table.go", 4, "typ.Hasher(", "seededHash(typ, "},
	{"internal/runtime/maps/table_debug.go", 1, "typ.Hasher(", "seededHash(typ, "},
	{"internal/runtime/maps/map.go", 5, "typ.Hasher(", "seededHash(typ, "},
	{"internal/runtime/maps/runtime.go", 3, "typ.Hasher(", "seededHash(typ, "},
	{"internal/runtime/maps/runtime_fast32.go", 4, "typ.Hasher(", "seededHash(typ, "},
	{"internal/runtime/maps/runtime_fast64.go", 4, "typ.Hasher(", "seededHash(typ, "},
	{"internal/runtime/maps/runtime_faststr.go", 4, "typ.Hasher(", "seededHash(typ, "},
}
