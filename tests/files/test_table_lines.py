"""Every line of a table is a header, a row, a title or a comment. One that could be two of them is named."""
import gzip

import numpy as np
import pytest
import scipy.io
from copying import WAYS, read, refusal

NAN = np.nan
MOTION = {"e": "f64", "z": "f64"}
OCTAVE = "# Created by Octave 7.3.0\n# name: vp\n# type: matrix\n# rows: 2\n# columns: 1\n 5.5\n 6.5\n\n\n"

# The text, what follows the path's colon, and the values or a part of the refusal. Then the element, unless it is f64.
NAMED = {
    "a cell has its column's name": ("event,Mw,scale\n1,5.25,Mw\n2,,Mw\n3,4.75,Mw\n", "Mw", [5.25, NAN, 4.75]),
    "that cell is in a row without numbers": ("event,Mw,scale\nA,,Mw\nB,4.75,Mw\n", "Mw", [NAN, 4.75]),
    "only a cell has the name": ("event,mag,scale\n1,5.25,mb\n2,4.75,Mw\n", "Mw", "line 3"),
    "only a last remark has the name": ("10 5.5\n20 6.5\n# depth first\n", "depth", "line 3"),
    "no rows": ("Picks of 2024\nevent,time\n", "time", []),
    "legend": ("# 1 depth\n# 2 vp\n10 5.5\n20 6.5\n", "depth", "line 1"),
    "legend with colons": ("# 1: focal depth\n# 2: P speed\n10 5.5\n20 6.5\n", "depth", "line 1"),
    "legend of units": ("# depth km\n# vp km/s\n10 5.5\n20 6.5\n", "vp", "line 2"),
    "legend with commas": ("# depth, km\n# vp, km/s\n10,5.5\n20,6.5\n", "vp", "line 2"),
    "legend and header": ("# depth vp\n# 1 depth\n# 2 vp\n10 5.5\n20 6.5\n", "depth", [10, 20]),
    "remark below the header": ("# depth vp vs\n# sorted by depth\n10 5.5 3\n", "depth", [10]),
    "two headers": ("# depth vp\n# rising depth\n10 5.5\n", "depth", "line 1 and line 2"),
    "only the title has the name": ("# Marrow depth model\n# z vp vs\n10 5.5 3\n", "depth", "line 1 and line 2"),
    "legend of bare names": ("# depth\n# count\n10,5\n", "count", "line 1 and line 2"),
    "remark of as many words": ("# depth vp\n# upper crust\n10 5.5\n", "depth", [10]),
    **{header: (header + "\n1 2 3 4\n", "t", [1]) for header in ["t bx by btot", "t freq per vel", "t flow in out", "t lat T=10s T=20s"]},
    "title with a year": ("Survey 2020\nstation t\nA 2\n", "t", [2]),
    "Vp/Vs": ("z,Vp/Vs\n1,1.75\n", "vp_vs", [1.75]),
    "statistics as values": ("stat,t\nmin,1\nmax,2\n", "t", [1, 2]),
    "names like totals": ("name,t,remark\ntol,1,\nmax_iter,2,total loss of signal\n", "t", [1, 2]),
    "names like little words": ("bx by bz\n1 2 3\n", "bz", [3]),
    "units between spaces": ("Station  Distance (km)  Time (s after origin)\nMB01  10  2.5\n", "time", [2.5]),
    "unit and date": ("time lat lon depth (km)\n2020-01-01 12:00:00 35.25 -117.5 8\n", "depth", "line 2"),
    "two words and date": ("time lat lon focal depth\n2020-01-01 12:00:00 35.25 -117.5 8\n", "lon", "line 1"),
    "bare unit and two words": ("station lat lon depth km\nSan Jose 37 -122 8\n", "depth", "line 1"),
    "date and time": ("date time lat lon\n2020-01-01 12:00:00 35.25 -117.5\n", "lon", [-117.5]),
    "line of units": ("event,depth\n,km\n1,10\n", "event", [1]),
    "line of unknown units": ("event,depth\n,fathoms\n1,10\n", "event", "line 2"),
    "unit after a comma": ("Depth, km;Vp, km/s\n12,5;6,2\n30,75;8,1\n", "depth", [12.5, 30.75]),
    "word after a comma": ("Depth, top\tVp, mean\n12,5\t6,2\n", "depth", "no column `depth`"),
    "unit after the only comma": ("Depth, km\n12,5\n30,75\n", "depth", "line 1"),
    "one name of two words": ("Travel time\n12.5\n", "travel_time", [12.5]),
    "t*": ("time,t*\n12.5,0.03\n", "t", "no column `t`"),
    "Vp%": ("z,Vp%\n1,3\n", "vp", "no column `vp`"),
    "-z": ("-z,vp\n1,3\n", "z", "no column `z`"),
    "T1.5": ("T1.5,vp\n1,3\n", "T15", "no column `T15`"),
    "not equal": ("t,quality\n1,good\n9,bad\n", "t,quality!=bad", "no column `quality!`"),
    "R's spaces": ("Travel.time,Lat.\n1,3\n", "travel_time", [1]),
    "rows with a hash": ("Shot,t\n#1,0.5\n#2,1.5\n", "t", "line 2"),
    "most rows with a hash": ("Shot,t\n#1,0.5\n#2,1.5\n3,2.5\n", "t", "line 2"),
    "some rows with a hash": ("Shot,t\nS1,0.5\n#2,1.5\n", "t", "line 3"),
    "rows with a hash, as stated": ("Shot,t\n#1,0.5\n%2,1.5\n", "t,comments=none", [0.5, 1.5]),
    "comments, as stated": ("Shot,t\nS1,0.5\n#2,1.5\n", "t,comments=skip", [0.5]),
    "a row that is struck out": ("Shot,t\n1,0.5\n#2,1.5\n", "t", [0.5]),
    "gap": ("e,z\n1,2\n,\n3,4\n", "", "line 3", MOTION),
    "gap in counts": ("e,z\n1,2\n,\n3,4\n", "z", "line 3", "int"),
    "gap at the start": ("e,z\n,\n3,4\n", "z", "line 2"),
    "gap, as stated": ("e,z\n1,2\n,\n\n3,4\n", "z,empty_rows=nan", [2, NAN, 4]),
    "no gap, as stated": ("e,z\n1,2\n,\n3,4\n", "z,empty_rows=skip", [2, 4]),
    "gap in one column": ('z\n1\n""\n3\n', "z", [1, NAN, 3]),
    "empty row among stations": ("station,t\nMB01,1\n,\nMB02,2\n,\n", "t", [1, 2]),
    "total in the second column": ("No,Station,t\n1,MB01,0.5\n2,MB02,1.5\n,Total,2\n", "t", "line 4"),
    "total in the last column": ("t,Station\n0.5,MB01\n1.5,MB02\n2,Grand Total\n", "t", "line 4"),
    "total and mean": ("Station,t\nMB01,0.5\nMB02,1.5\nTotal:,2\nMean,1\n", "t", "line 5"),
    **{f"total as {label}": (f"n,Station,t\n1,MB01,1\n2,MB02,2\n3,{label},3\n", "t", "line 4") for label in ["Sum", "Total(2)", "Grand_total", "*Total*"]},
    "a station like a statistic": ("Station,t\nMB01,1\nMAX1,2\n", "t", [1, 2]),
    "subtotal": ("No,t\n1,0.5\nSum,0.5\n2,1.5\n", "t", "line 3"),
    "total as a value": ("t,kind\n1,total\n2,partial\n3,total\n", "t", [1, 2, 3]),
    "no total, as stated": ("Station,t\nMB01,1\nSUM,2\n", "t,totals=none", [1, 2]),
    "joined in another order": ("phase,t,res\nP,12.5,1\nphase,res,t\nP,2,14.5\n", "t,phase=P", "line 3"),
    "joined with other names": ("phase,t,res\nP,12.5,1\nPhase,dt,time\nP,2,14.5\n", "t,phase=P", "line 3"),
    "joined without the column": ("# event t w\n1 12.5 1\n# event res w\n2 0.5 1\n", "t", "line 3"),
    "sorted with its header": ("MB01,1.5\nstation,t\nzz01,2.5\n", "t", "line 1"),
    "R's row names": ('"lon","depth","remark"\n"1",139.5,10,\n"2",140.5,30,\n', "depth", "line 2"),
    "R's row names, as stated": ('"lon","depth","remark"\n"1",139.5,10,\n"2",140.5,30,"felt"\n', "depth,row_names=skip", [10, 30]),
    "no row names, as stated": ("event,t\n1,10,\n2,30,\n", "t,row_names=none", [10, 30]),
    "a separator after each row": ("x,t\n1.5,10,\n2.5,30,\n", "t", [10, 30]),
    "a comma in a cell and no remark": ("x,t,remark\n1,10,\n2,5,30,\n", "t", "line 3"),
    "ditto marks": ('station,t\nMB01,1\n",2\n",3\n', "t", "line 3"),
    "unnamed column between tabs": ("event\t\tP time\tS time\n1\t\t2.5\t4.5\n2\t\t\t6.5\n", "p_time", [2.5, NAN]),
    "lined up with tabs": ("station\t\tt\tw\nMB01\t\t2.5\t1\nMARROWBASIN\t3.5\t1\n", "t", [2.5, 3.5]),
    "lined up or empty": ("station\t\tt\tw\nMB01\t\t2.5\t1\nMARROWBASIN\t3\t\t1\n", "t", "line 3"),
    "long integers": ("event,t\n20200215120000121,1\n", "event", "line 2"),
    "long integers with a point": ("event,t\n20200215120000121.0,1\n", "event", "line 2"),
    "large numbers": ("m\n9007199254740992\n11200000000000000000000000\n", "m", [2.0**53, 1.12e25]),
    "zero bytes": ("t,remark\n" + "1,picked by hand\n" * 9 + "2,pick" + "\0" * 99 + "and\n", "t", "zero byte"),
    "legend of numbered columns": ("# col1 depth\n# col2 vp\n10 5.5\n", "depth", "line 1"),
    "short words around and": ("# vp and vs\n10 5.5 3\n", "vp", "line 1"),
    "a header like a sentence": ("# station per vel\nA 5 3\n", "vel", ":header=line1"),
    "that header, as stated": ("# station per vel\nA 5 3\n", "vel,header=line1", [3]),
    "a setting above the header, as stated": ("Rate,100\nstation,t\nA,2\nRate,100\n", "t,header=line2", [2, 100]),
    "a stated line without the name": ("Picks\nt\n2\n", "t,header=line1", "no column `t`"),
    "a stated line beyond the end": ("t\n2\n", "t,header=line9", "no line 9"),
    "a title with the name elsewhere": ("Marrow depth model\ndepth vp vs\n10 5.5 3\n", "depth", [10]),
    "a row with a gap above the header": ("ANMO,,5\nstation,lat,t\nTUC,32,9\n", "t", "line 1"),
    "a row with a dash above the header": ("ANMO - 5\nstation flag t\nTUC - 9\n", "t", "line 1"),
    "a row that has the name, above a gap": ("event,mag,scale\n2,4.75,Mw\n3,4.5,\n", "Mw", "line 2"),
    "a heading among the rows": ("event,t\n1,2\nSecond day,\n2,3\n", "t", "line 3"),
    "a footnote": ("event,t\n1,2\nSource: ISC,\n", "t", "line 3"),
    "no footnote, as stated": ("event,t\n1,2\nx7,\n", "t,empty_rows=nan", [2, NAN]),
    "total without a label": ("station,t\nA,0.5\nB,1.75\n,2.25\n", "t", "line 4"),
    "total in another language": ("no,t\n1,0.5\n2,1.75\nSomme,2.25\n", "t", "line 4"),
    "a last row without a label": ("station,t\nA,0.5\nB,1.75\n,2.5\n", "t", [0.5, 1.75, 2.5]),
    "mean in the last column": ("t,station\n1,MB01\n2,MB02\n1.5,Mean\n", "t", "line 4"),
    "a mean above other statistics": ("station,t\nA,1\nB,2\nMean,1.5\nSD,0.7\n", "t", "line 4"),
    "pandas's margin": ("station,t\nA,1\nB,2\nAll,3\n", "t", "line 4"),
    "a person and a method": ("t,who,method\n1,Anna,fit\n2,Max,median\n", "t", [1, 2]),
    "years as names": ("station,2019,2020\nA,5,6\nB,7,8\n", "2020", [6, 8]),
    **{f"a first row with {note}": (f"date,t,note\n2020-01-01,,{note}\n2020-01-02,2,\n", "t", [NAN, 2]) for note in ["(gauge broken)", "NM"]},
    "a first row with a flag for its value": ("station,t\nANMO,M\nBFO,2\n", "t", "line 2"),
    "a row like the title": ("ANMO,,\nstation,phase,t\nANMO,P,1\nANMO,,\nANMO,S,2\n", "t", "line 4"),
    "that row, as stated": ("ANMO,,\nstation,phase,t\nANMO,P,1\nANMO,,\n", "t,empty_rows=nan", [1, NAN]),
    "a setting like a name": ("# t0 = 12.5\n# t amp\n1 5\n", "amp", [5]),
    "a title that ends in a unit": ("Travel times in seconds\ndist P S\n1 5 9\n", "P", [5]),
    "subtotals": ("day,station,t\nMon,A,1\nMon,B,2\nMon,Total,3\nTue,A,1\nTue,B,5\nTue,Total,6\n", "t", "line 4"),
    "rounded subtotals": ("day,station,t\nMon,A,1.33\nMon,B,2.33\nMon,Total,3.67\nTue,A,1.67\nTue,B,5.67\nTue,Total,7.33\n", "t", "line 4"),
    "leading subtotals": ("day,station,t\nMon,Total,3\nMon,A,1\nMon,B,2\nTue,Total,6\nTue,A,1\nTue,B,5\n", "t", "line 2"),
    "a hash after an empty cell": ("line\tshot\tt\nL1\t#1\t2\n\t#2\t3\n", "t", "line 3"),
    "that row, as stated too": ("line\tshot\tt\nL1\t#1\t2\n\t#2\t3\n", "t,comments=none", [2, 3]),
    "a comment after a tab": ("t\tstation\n1\tA\n\t# second day\n2\tB\n", "t", [1, 2]),
    "an indented row that is struck out": ("\tk\tt\n\t1\t5\n\t#2\t6\n", "t", [5]),
    "a list beside other decimal points": ("t\tchannels\tw\n2.250\t3\t0.5\n1.500\t1,2\t1\n", "t", ":decimal=point"),
    "thousands beside decimal commas": ("t\tx\n0,5\t980\n0,75\t1.250\n", "x", ":decimal=point"),
    "thousands beside percentages and days": ("t\tday\tx\n0,5%\t03.04\t1.250\n", "x", ":decimal=point"),
    "hashes after an empty column": ("line\tshot\tt\n\t#1\t2\n\t#2\t3\n", "t", "comments=none"),
    "those rows, as stated": ("line\tshot\tt\n\t#1\t2\n\t#2\t3\n", "t,comments=none", [2, 3]),
    "one hash after an empty column": ("line\tshot\tt\n\tS1\t2\n\t#2\t3\n", "t", "line 3"),
    "hashes after an unnamed column": ("\tshot\tt\n\t#1\t2\n\t#2\t3\n", "t", "comments=none"),
    "thousands beside ordinals": ("no\tt\tx\n1.\t1,5\t980\n2.\t2,75\t1.250\n", "x", ":decimal=point"),
    "thousands beside items and days": ("no\tday\tt\tx\n1.1\t13.04\t1,5\t980\n1.2\t14.04\t0,75\t1.250\n", "x", ":decimal=point"),
    "a list beside short decimals": ("t\tchannels\tw\n2.250\t3\t2.5\n1.500\t1,2\t1\n", "t", ":decimal=point"),
    "a list from 0 beside sure decimals": ("t\tchannels\tw\n2.250\t0,1\t1\n1.500\t2\t-2.5\n", "t", ":decimal=point"),
    "a first row whose remark is a unit": ("station,t,w\nA,,wt\nB,1.5,\nC,2,\n", "t", "empty_rows=nan"),
    "that list, as stated": ("t\tchannels\n2.250\t3\n1.500\t1,2\n", "t,decimal=point", [2.25, 1.5]),
    "thousands beside a list and a day": ("x\tt\tday\n1.250\t1,5\t13.04\n", "x", ":decimal=point"),
    "thousands beside a number with both marks": ("x\tt\n1.250\t1.234,5\n", "x", ":decimal=point"),
    "thousands beside a number with a space in it": ("x\tt\n1.250\t1 234,5\n", "x", ":decimal=point"),
    "thousands beside a number without its zero": ("x\tt\n1.250\t,5\n", "x", ":decimal=point"),
    "thousands beside a typographic minus": ("x\tt\n1.250\t\u22120,5\n", "x", ":decimal=point"),
    "three decimals beside a name with a comma": ("x\tt\n1.250\tPL1,2\n", "x", [1.25]),
    "thousands beside millions": ("x t\n1.250 1.234.567\n", "x", ":decimal=point"),
    "thousands beside a quoted decimal comma": ('x,t\n980,1\n1.250,"0,75"\n', "x", ":decimal=point"),
    "thousands beside a row that is not chosen": ("x\tphase\n0,5\tS\n1.250\tP\n", "x,phase=P", ":decimal=point"),
    "three decimals beside dates and English thousands": ('x,day,n,m\n1.250,1.2.2020,"12,500","1,234.5"\n', "x", [1.25]),
    "three decimals below two, beside a quoted list": ('x,t\n0.25,1\n1.250,"1,2"\n', "x", [0.25, 1.25]),
    "an empty line in a single column": ("t\n1\n\n3\n", "t", "line 3 is empty"),
    "an empty line above a single column": ("t\n\n2\n3\n", "t", "line 2 is empty"),
    "an empty line in a single column, as no row": ("t\n1\n\n3\n", "t,empty_rows=skip", [1, 3]),
    "empty lines after a single column": ("t\n1\n3\n\n\n", "t", [1, 3]),
    "an empty line in one of two columns": ("t,x\n1,2\n\n3,4\n", "t", [1, 3]),
    "three decimals beside a list": ("channels\tx\n1,2\t0.980\n1,3\t1.250\n", "x", [0.98, 1.25]),
    "pandas's header of two levels": (",t,t\n,mean,std\nstation,,\nA,1.5,2\n", "mean", "line 3"),
    "a column of units, and no values": ("t,unit\n,mm\n,mm\n", "t", [NAN, NAN]),
    "stations like a unit and a margin": ("station,t\nSEC,\n1001,2\nALL,3\n", "t", [NAN, 2, 3]),
    "a first row with a flag beside a gap": ("site,t,w\nnorth,,M\nsouth,2,3\n", "t", "line 2"),
    "a later row with one": ("site,t,w\nsouth,2,3\nnorth,,M\n", "t", [2, NAN]),
    "a first gap below a comment": ("# rain\n,t\n2020-01-01,\n2020-01-02,2\n", "t", [NAN, 2]),
    "units below a time zone": ("time,t\nGMT,s\n12:00,2\n", "t", [2]),
    **{f"units {units}": (f"date,t\n{units}\n2020-01-01,2\n", "t", [2]) for units in ["yyyy-mm-dd,[nT]", "day,(degC)"]},
    "a remark for a value": ("site,t\nnorth,(failed)\nsouth,2\n", "t", "line 2"),
    "a flag or a unit": ("site,t,w\nnorth,,m\nsouth,2,3\n", "t", "line 2"),
    "rules": ("======\nz   t\n---- ----\n1   2\n======\n", "t", [2]),
    "Markdown": ("| z | t |\n|---|--:|\n| 1 | 2 |\n", "t", [2]),
    "units with dashes": ("station,event,t\n-,-,s\nA,1,2\n", "event", [1]),
    "a remark like a statistic": ("name,t,remark\nA,1,0\nB,,Count the picks again\nC,2,ok\n", "t", [1, NAN, 2]),
    "a phase is no unit": ("phase,t\nS,\nP,2\n", "t", [NAN, 2]),
    "joined with their titles": ("Picks,\nstation,t\nA,1\nPicks,\nstation,t\nB,2\n", "t", [1, 2]),
    "Octave's variable": (OCTAVE, "vp", "Octave"),
}
PLAIN = {
    **{f"{cell} first": (f"{cell}\n1.5\n2.5\n", "", "line 1") for cell in ["#DIV/0!", "Err:502", "-", "?", "n.a.", "<NA>", "missing", "1.5s"]},
    "bad cells below a header": ("a,b\n#REF!,#REF!\n1,2\n", "", "line 2"),
    "a spreadsheet's overflow": ("1,2\n#####,3\n", "", "line 2"),
    "bad cells and a number": ("bad,bad,3\n1,2,3\n", "", "line 1"),
    "titles with numbers": ("Survey of 2024\nExported 2024-01-05 12:00\n=====\n\n1 2 3\n", "", [[1, 2, 3]]),
    "gap at the start": (",\n1.5,2\n", "", "line 1"),
    "gap at the start, as stated": (",\n1.5,2\n", "empty_rows=nan", [[NAN, NAN], [1.5, 2]]),
    "a named last column without values": ("a,b\n1,\n2,\n", "", [[1, NAN], [2, NAN]]),
    "pandas's numbers": ("0,1,2\n5.5,5.0,5.5\n", "", "line 1"),
    "pandas's numbers above integers": ("0,1\n5,7\n", "", "line 1"),
    "pandas's Series": ("0\n5.5\n6.0\n", "", "line 1"),
    "pandas's numbers, as stated": ("0,1\n5.5,6.5\n", "header=numbers", [[5.5, 6.5]]),
    "no numbers of pandas, as stated": ("0,1\n5.5,6.5\n", "header=none", [[0, 1], [5.5, 6.5]]),
    "an empty line in a single column": ("1\n \n3\n", "", "line 2 is empty"),
    "an empty line in a single column, as a row": ("1\n\n3\n", "empty_rows=nan", [[1], [NAN], [3]]),
    "an empty line between rows that end in a separator": ("1,\n\n3,\n", "empty_rows=nan", [[1], [3]]),
    "a column of decimal commas, as stated": ("1,5\n2,5\n", "decimal=comma", [[1.5], [2.5]]),
    "integers above a quoted decimal comma, as stated": ('1,5\n2,"0,5"\n', "decimal=comma", [[1, 5], [2, 0.5]]),
    "a failed export": ("", "", "found none"),
    "edges below their names": ("# from,to\n0,1\n2,0\n", "", [[0, 1], [2, 0]]),
    "a wavelet below its name": ("amp\n0\n0.25\n", "", [[0], [0.25]]),
    "a seismogram below its comments": ("#NDAT 2\n#START_TIME 2005-10-06 07:23:20\n0\n32.75\n", "", [[0], [32.75]]),
    "Fortran's comments": ("! model\n!\n1 2\n", "", [[1, 2]]),
    "a ramp": ("0,1,2\n3,4,5\n", "", [[0, 1, 2], [3, 4, 5]]),
    "an axis": ("0\n0.5\n1\n", "", [[0], [0.5], [1]]),
    "pandas's index": (",a,b\n0,1.5,2\n1,3,4\n", "", "row_names=skip"),
    "pandas's index between spaces": (" a b\n0 1.5 2\n1 3 4\n", "", "row_names=skip"),
    "Fortran's title above numbered rows": (" Marrow Basin\n 1 5.5 3\n", "", [[1, 5.5, 3]]),
    "pandas's filtered index below capitals": (" Vp Vs rho\n4 5.5 3 2\n7 6.5 4 2\n", "", "row_names=skip"),
    "that index, as stated": (" Vp Vs\n4 5.5 3\n7 6.5 4\n", "row_names=skip", [[5.5, 3], [6.5, 4]]),
    "pandas's index of floats": (" vp vs\n0.5 5.5 3\n1.5 6.5 4\n", "", "row_names=skip"),
    "those floats, as stated": (" vp vs\n0.5 5.5 3\n1.5 6.5 4\n", "row_names=skip", [[5.5, 3], [6.5, 4]]),
    "Fortran's title above years": (" Annual means\n1998 2.5 3\n", "", [[1998, 2.5, 3]]),
    "R's row numbers": ('"V1" "V2"\n"1" 1.5 2\n', "", "row_names=skip"),
    "R's row numbers without quotes": ("a\tb\n1\t1.5\t2\n", "", "row_names=skip"),
    "R's numbers as names": ('"5","10"\n1.5,2\n', "", "header=numbers"),
    "a grid's labels": (",5,10\n100,1.5,2\n", "", "header=numbers"),
    "decimal commas in quotes": ('"0,5","1,5"\n1,2\n', "", [[0.5, 1.5], [1, 2]]),
    "a title above numbered layers": ("Marrow Basin\n1 5.5 3\n2 6.5 4\n", "", [[1, 5.5, 3], [2, 6.5, 4]]),
    "an index below an empty line": (",a,b\n\n0,1.5,2\n", "", "row_names=skip"),
    "a separator after each row but the header": ("a,b\n1,2,\n", "", [[1, 2]]),
    "an index, as stated": (",a,b\n0,1.5,2\n", "row_names=skip", [[1.5, 2]]),
    "no index, as stated": (",a,b\n0,1.5,2\n", "row_names=none", [[0, 1.5, 2]]),
    "periods as names, as stated": ("depth,5,10\n1,2,3\n", "header=line1", [[1, 2, 3]]),
    "a gap between tabs": ("1\t\t3\n4\t5\t6\n", "", [[1, NAN, 3], [4, 5, 6]]),
    "lined up with tabs": ("1\t\t3\n1234.5678\t6\n", "", [[1, 3], [1234.5678, 6]]),
    "a gap or lined up": ("1\t\t3\n4\t\t6\n", "", "line 1"),
    "joined": ("x,y\n1,2\nx,y\n3,4\n", "", [[1, 2], [3, 4]]),
    "a title that comes again": ("failed\n1.5\nfailed\n", "", "line 3"),
    "Octave's one matrix": (OCTAVE, "", [[5.5], [6.5]]),
    "Octave's two": (OCTAVE + OCTAVE.split("\n", 1)[1], "", "Octave"),
    "Octave's range": ("# Created by Octave\n# name: z\n# type: double_range\n# base, limit, increment\n1 9 2\n", "", "Octave"),
}


def check(folder, shape, text, choices, expected, element="f64"):
    (folder / "a.csv").write_text(text)
    path = f"{folder}/a.csv:{choices}"
    if isinstance(expected, str):
        assert expected in refusal(path, shape, element)
    else:
        np.testing.assert_array_equal(read(path, shape, element), np.array(expected, float), strict=True)


@pytest.mark.parametrize("case", NAMED)
def test_a_column_by_its_name(tmp_path, case):
    check(tmp_path, [None], *NAMED[case])


@pytest.mark.parametrize("case", PLAIN)
def test_plain_numbers(tmp_path, case):
    check(tmp_path, [None, None], *PLAIN[case])


@pytest.mark.parametrize("way", [["--interpret"], ["-n", 2]], ids=str)
def test_unmarked_lines_above_plain_numbers_are_named_once(tessel, tmp_path, way):
    for name in "ab":
        (tmp_path / f"{name}.csv").write_text("# a comment\nSurvey of May\nlost,broken\n1,2\n")
    program = 'for name in ["a", "b"] { input m: [0..?, 0..?] f64 from "{name}.csv%s"; print sum(m) }'
    run = tessel("run", tessel.write(program % ""), *way)
    assert run.stdout == "3\n3\n" and run.stderr.count("skipped") == 1
    assert 'a.csv, skipped line 2, "Survey of May"; line 3, "lost,broken"' in run.stderr
    assert "skipped" not in tessel("run", tessel.write(program % ":header=line3"), *way).stderr


def test_masks_as_fortran_and_numpy_write_them(tmp_path):
    (tmp_path / "a.txt").write_text("k ok\n1 T\n2 F\n")
    (tmp_path / "b.txt").write_text("True\n0.000e+00\n")
    assert read(f"{tmp_path}/a.txt:ok", [None], "bool").tolist() == read(tmp_path / "b.txt", [None], "bool").tolist() == [True, False]


def test_every_member_of_a_gzip_file_counts(tmp_path):
    first, second, path = gzip.compress(b"t\n1\n"), gzip.compress(b"2\n"), tmp_path / "a.csv.gz"
    path.write_bytes(first + second + gzip.compress(b""))
    assert read(f"{path}:t", [None]).tolist() == [1, 2]
    for rest in b"\0" + second[1:], second[:1], bytes(len(second)), b"2\n":
        path.write_bytes(first + rest)
        assert "damaged" in refusal(f"{path}:t", [None])


def test_a_matrix_fills_small_arrays(tmp_path):
    places = np.arange(12.0).reshape(4, 3)
    scipy.io.mmwrite(tmp_path / "a.mtx", places)
    for by, parts in WAYS:
        np.testing.assert_array_equal(read(tmp_path / "a.mtx", [None], ["f64", 3], by=by, parts=parts), places)


def test_matrix_market_has_the_same_numbers(tmp_path):
    path, start = tmp_path / "a.mtx", "%%MatrixMarket matrix coordinate real general\n1 1 1\n1 1 "
    path.write_text(start + "0.15D+01\n")
    assert read(path, [1, 1], "f32").tolist() == [[1.5]]
    for word in "1,500", "20200215120000121":
        path.write_text(start + word + "\n")
        assert word in refusal(path, [1, 1])
