package main

import "testing"

func TestAMemoStaysTextInASpreadsheet(t *testing.T) {
	for memo, want := range map[string]string{
		"": "", "Invoice 17, March": "Invoice 17, March", "Zürich": "Zürich", "Marketing": "Marketing",
		"=1+1": "'=1+1", " =1": "' =1", "@SUM(A1)": "'@SUM(A1)", "-2": "'-2", "\t=1": "'\t'=1", "＝1": "'＝1",
		"007": "'007", "1e5": "'1e5", "TRUE": "'TRUE", "MAR1": "'MAR1", "May 5, 2027": "'May 5, 2027", "'a": "''a",
		"a;=1+1": "a;'=1+1", "a\n+1": "a\n'+1",
	} {
		if got := textCell(memo); got != want {
			t.Errorf("%q becomes %q, want %q", memo, got, want)
		}
	}
}
