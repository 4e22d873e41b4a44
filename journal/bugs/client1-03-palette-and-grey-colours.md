# A palette's colours were wrong, and a grey image lost its lightest shades

**Found by** an independent test of the inputs on real processes.

**How it showed.** Green from an indexed PNG had luma 144, where BT.709 wants 173. Grey 236 in a TIFF became white.

**Cause.** The scaler turns a palette into BT.601, whatever it is told. Grey that states no range was taken as limited.

**Fix.** A palette is expanded to RGB first, and such grey has the full range.

**Test.** `RealFile.APalettesColoursAreBt709s` and `RealFile.AGreyImageKeepsItsLightestShades`.
